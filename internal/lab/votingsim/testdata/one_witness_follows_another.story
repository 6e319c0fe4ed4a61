# The only seated witness dies while another is on probation. That one will do.
The cluster is down to ash, chi and nyc.
Den returns. 2 s pass. Nyc dies.
For 10 s, no site is a quorum by itself.
The panel is den.
