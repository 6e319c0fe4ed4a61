# Each has given way once, but that trouble is over. The leader must look at its own links afresh.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s. The link from F to L carries 0.1 Mbit/s.
Ballast takes 1 s to leave the sites.
Within 12 s, only L votes.
Ballast takes 0 s to leave the sites. The link from L to F carries 100 Mbit/s. The link from F to L carries 100 Mbit/s.
Within 20 s, F votes.
30 s pass. Call the leader M. Call the followers G.
The link from M to G carries 0.1 Mbit/s.
Ballast takes 1 s to leave M.
Within 4 s, G leads.
Within 3 s, only G votes.
