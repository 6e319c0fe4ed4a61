# In the last region any one machine can fail, and no operator is needed.

For 2 rolls of the dice:
Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Each entry point sends a request every 20 ms. The disks of everyone are backed up. 1 s passes.
For every one of ash, chi and nyc, called X:
Either X dies, or X is frozen, or X restarts, or X returns on an empty disk, or X returns on the backup,
  or X is isolated, or the disk of X stalls.
For 5 s, writes never pause for more than 2 s.
