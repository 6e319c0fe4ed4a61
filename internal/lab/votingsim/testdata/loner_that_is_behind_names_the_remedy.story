# A leader sends entries before it has synced them, so a crash can leave it behind. With no witness seated,
# the other site cannot be elected without it, and waiting for that would be no remedy.
The cluster is down to ash and chi. The panel is ash. Ash takes the lead.
The disk of ash stalls. 300 ms pass. Ash dies. The disk of ash recovers.
Ash returns. 5 s pass.
Ash refuses with "ash is behind what chi has seen". Ash refuses with "holdout vouch ash".
An operator looks at ash. The operator vouches for ash.
Within 5 s, writes resume.
