# A site and a witness die a moment apart, and disks are slow, so the second change
# falls due while the first is in flight. Raft would log an empty entry in its place.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead.
The disks of the sites take 400 ms to sync.
For every D of 100 ms, 300 ms and 500 ms:
Sea dies. D pass. Nyc dies.
2 s pass.
The cluster settles in good time.
Only ash, chi, dal and sjc vote. The panel is ash, den and lax.
