# The first founder dies, before or after its first write, and a second recovery is forced from another site.
The cluster is down to ash, chi, dal and the witnesses. 1 s passes.
The voters die at once. Sjc and sea return. 1 s passes.
An operator forces a recovery from sea.
Either nothing happens, or 3 s pass.
Sea dies. 1 s passes.
An operator forces a recovery from sjc.
Within 3 s, writes resume.
The cluster recovers.
