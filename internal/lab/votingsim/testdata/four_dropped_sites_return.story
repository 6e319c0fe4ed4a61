# Everybody is back but the last site, which alone has the latest writes.
For every E among ash, chi, dal, sjc and sea:
The cluster is down to E and the witnesses.
2 s pass.
E dies.
The sites but E return.
For 30 s, writes are refused.
The sites but E are not elected.

E returns. Within 4 s, writes resume.
The cluster recovers.
