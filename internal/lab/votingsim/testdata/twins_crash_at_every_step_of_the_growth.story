# The last site takes its twin in, and the panel gets its second vote.

Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Chi dies. Within 3 s, only ash votes. 2 s pass. Chi returns. 4 s pass. The disks of everyone are backed up.
At every step of the change:
Either chi dies, or nyc dies, or ash and chi restart, or chi returns on the backup, or nyc returns on the backup.
1 s passes. Within 9 s, writes resume.
