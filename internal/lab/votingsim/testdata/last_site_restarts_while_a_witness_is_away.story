# A stated limit: this looks just like old_witness_opens_no_fence_of_the_panel. Each of these rules a recovery out.
# The last site alone may restart: see last_site_restarts_beside_two_of_three_witnesses.
The cluster is down to chi and the witnesses.
Den dies. Either nyc restarts, or chi, nyc and lax restart.
For 5 s, nothing is answered.
Chi refuses with "service resumes when more of den return...holdout vouch".
An operator looks at the doubted.
Either den returns, or den returns on an empty disk, or ash, dal, sjc and sea return, or the operator vouches for the doubted.
Within 5 s, writes resume.
The cluster recovers.
