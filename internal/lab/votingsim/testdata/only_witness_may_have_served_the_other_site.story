# Ash hears the witness fall silent, then chi, and then the witness start again on the disk that it had.
# It would hear just the same if both had died and written nothing, so it must wait in that case too.
The cluster is founded without lax and den.
The cluster is down to ash, chi and nyc.
The gateways of lax, den and nyc die. Nyc is isolated. 16 s pass.
The disk of nyc is backed up.
Ash is isolated. 3 s pass.
The network heals. Ash is isolated. The gateway of nyc returns.
Within 10 s, writes resume. 3 s pass.
Chi dies. Nyc dies. The network heals.
Nyc returns on the backup.
For 30 s, writes are refused.
Chi returns. Within 10 s, writes resume.
