# Nobody else has seen what the last site wrote, so only an operator can speak for its disk.
The cluster is down to ash.
Ash restarts.
For 10 s, nothing is answered.
Ash refuses with "no other host can rule out...holdout vouch ash".
An operator looks at the doubted. The operator vouches for the doubted.
Within 3 s, writes resume.
The disk of ash is backed up. 1 s passes.
Ash returns on the backup.
For 10 s, nothing is answered.
