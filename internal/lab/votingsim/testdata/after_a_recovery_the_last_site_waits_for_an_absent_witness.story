# The lost voters may have added a site that chi never heard of, and a recovery from it may have told nyc and den.
The cluster is down to chi and the witnesses.
An operator forces a recovery from chi.
Within 10 s, writes resume.
30 s pass.
Den dies. Nyc restarts.
5 s pass. Ash, dal, sjc and sea return.
For 10 s, nothing is answered.
Den returns.
Within 5 s, writes resume.
