# The operator vouches for an old disk of the top-ranked of two. The other has no say, but is heard.
The cluster is down to ash and chi.
The disk of ash is backed up. 2 s pass.
Chi dies. Ash returns on the backup. Chi returns. 500 ms pass.
Pre-votes from chi to everyone are lost.
An operator looks at ash. The operator vouches for ash.
For 10 s, ash is not elected.
Messages flow again.
Writes resume as promised.
