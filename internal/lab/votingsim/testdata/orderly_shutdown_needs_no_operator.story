# With no gateway left there is no client to go on for, so the last witness keeps its seat, and no site becomes a quorum by itself.
The cluster starts.
The gateway of lax dies. Lax dies. 4 s pass.
The gateway of den dies. Den dies. 4 s pass.
The gateway of nyc dies. Nyc dies. 4 s pass.
Sea dies. 4 s pass. Sjc dies. 4 s pass. Dal dies. 4 s pass. Chi dies.
For 4 s, no site is a quorum by itself.
Ash dies.
The cluster recovers.
