# Beside one witness the last site restarts unattended, but not on an old disk.
The cluster is down to chi and nyc.
Either chi restarts, or chi and nyc restart.
Writes resume as promised.
The disk of chi is backed up. 1 s passes.
Chi returns on the backup.
Either nothing happens, or chi is isolated.
For 10 s, nothing is answered.
