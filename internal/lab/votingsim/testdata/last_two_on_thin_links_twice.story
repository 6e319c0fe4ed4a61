# Both have had thin links, but that trouble is over. The next is judged afresh.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s. The link from F to L carries 0.1 Mbit/s.
The links from the sites to the entry points carry 0.4 Mbit/s.
Within 12 s, only L votes.
The links from the sites to the entry points heal. The link from L to F carries 100 Mbit/s. The link from F to L carries 100 Mbit/s.
Within 20 s, F votes.
30 s pass. Call the leader M. Call the followers G.
The link from M to G carries 0.1 Mbit/s.
The links from M to the entry points carry 0.4 Mbit/s.
Within 4 s, G leads.
Within 3 s, only G votes.
