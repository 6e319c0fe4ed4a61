# A stated limit, however long ago the retirement was: see old_disk_opens_no_fence_of_a_retired_site.
The cluster is down to chi and the witnesses.
Sea is retired. Everyone learns the layout.
Within 10 s, sea is gone.
Either nothing happens, or the layout forgets those who are gone.
Everyone learns the layout. 10 s pass.
Den dies. Either nyc restarts, or chi, nyc and lax restart.
Ash, dal and sjc return.
For 10 s, nothing is answered.
Chi refuses with "service resumes when more of den return...holdout vouch".
An operator looks at the doubted.
Either den returns, or den returns on an empty disk, or the operator vouches for the doubted.
Within 5 s, writes resume.
