# A site on a thin link answers every heartbeat, but falls far behind. It
# is voted out in seconds, so it is never the survivor that the others rely on.
The cluster is down to ash, chi, dal and the witnesses.
Chi takes the lead.
The links from dal to ash and chi carry 0.5 Mbit/s.
The leader takes 2,150,000 writes, 1,000,000 a second.
Dal is at least 2,000,000 entries behind.
Within 2 s, dal is voted out. Chi has said "dropped dal: ... behind".

# The shrink does not wait for it.
Chi dies.
For 5 s, writes never pause for more than 3 s.
Only ash votes.

The network heals. Within 2 min, dal votes again.
Within 1 s, dal has every acknowledged write.
