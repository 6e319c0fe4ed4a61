# With no witness ash goes on alone. Its disk from when both voted looks as if it had died together with chi.
The cluster is down to ash and chi. Ash takes the lead.
Chi dies. The disk of ash is backed up.
Within 5 s, only ash votes. Within 1 s, writes resume.
Ash returns on the backup. Chi returns.
For 10 s, nothing is answered.
