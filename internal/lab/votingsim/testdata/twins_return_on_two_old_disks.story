# Twins probably share their snapshots. The panel has recorded every write, so it refuses disks
# that are only a few writes old. A trailing marker would not.

For 10 rolls of the dice:
Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Each entry point sends a request every 5 ms. 1 s passes.
The disks of ash and chi are backed up.
For every T among 25 ms, 40 ms and 500 ms:
T pass. Ash and chi lose power. 2 s pass. Ash and chi return on the backup.
# The judge objects if either is elected without an acknowledged write.
5 s pass.
