# The entry points die one by one, and then the sites. The top-ranked site serves whichever entry point returns.
Either the cluster is down to ash, chi, den and nyc, or the cluster is down to ash, chi, dal, den and nyc.
The gateways of lax and den die. Den dies. 15 s pass.
The gateway of nyc dies. Nyc dies. 15 s pass.
If dal votes, then the panel is nyc.
Dal dies. Within 15 s, the panel is ash.
Chi dies. 15 s pass.
Den returns.
Within 5 s, only ash votes. Ash leads.
