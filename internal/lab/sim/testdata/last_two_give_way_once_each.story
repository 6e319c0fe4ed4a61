# Both have thin links to the entry points, and to each other. They must not take turns for ever.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s. The link from F to L carries 0.1 Mbit/s.
Ballast takes 1 s to leave the sites.
Within 4 s, F leads.
Within 8 s, only L votes.
Within 1 s, writes resume.
