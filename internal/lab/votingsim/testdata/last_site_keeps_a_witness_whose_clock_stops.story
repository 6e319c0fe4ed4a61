# The last site needs no successor. Its witnesses speak for its disk, for which they need no clock.
Either the cluster is down to ash and nyc, or the cluster is down to ash, lax, den and nyc.
The clocks of lax, den and nyc stop.
For 20 s, no site is a quorum by itself.
For 5 s, writes never pause for more than 1 s.
Chi returns. Within 30 s, chi votes again.
