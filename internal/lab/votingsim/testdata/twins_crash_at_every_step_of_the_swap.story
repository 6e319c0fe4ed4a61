# A returning region replaces a twin. No single fault in that change stops writes for long.

Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Dal returns. 4 s pass. The disks of everyone are backed up.
At every step of the change:
Either ash dies, or chi dies, or dal dies, or nyc dies, or ash and chi restart,
  or the leader returns on the backup, or dal returns on an empty disk.
1 s passes. Within 9 s, writes resume.
