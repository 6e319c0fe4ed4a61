# Before format 10 no voter skips its backlog. Writes then resume once the huge write has had time to cross,
# and the site that failed comes back with that write in its log. All vote again once the links heal.
# A leader waits 5.5, 11 and 22 s before it waits long enough, and each time sends the write from its start.
Either nothing happens, or the active format is 9.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses.
Call the voters V. Call the leader X. Call one of the followers F.
Either the links from F to the sites carry 1.1 Mbit/s, or the links from the sites to the sites carry 2 Mbit/s.
The leader takes 1 writes of 4,000,000 bytes, 1 a second.
Either 0.1 s pass, or 4 s pass.
Either call the leader Y, or call F Y, or call one of the voters but F Y.
Either Y dies, or the disk of Y stalls.
1 s passes.
Within 90 s, writes resume.
The disk of Y recovers. Y restarts. 20 s pass.
Within 1 s, writes resume.
The network heals.
Within 2 min, V vote.
