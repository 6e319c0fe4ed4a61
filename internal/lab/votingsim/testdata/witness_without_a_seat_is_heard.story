# Nyc is still on probation, but knows more than the old disk that the operator wrongly vouches for.
The cluster is down to ash and chi.
The disk of ash is backed up.
Nyc returns. 2 s pass. The panel is ash.
Chi dies. Ash returns on the backup. 500 ms pass.
An operator looks at ash. The operator vouches for ash.
For 10 s, nothing is answered.
