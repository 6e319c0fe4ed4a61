For every N of 1, 2 and 4:
The cluster is down to N sites and three witnesses.
For every one of the witnesses, called W:
The disk of W stalls.
For 10 s, writes never pause for more than 1 s.
The panel is the top-ranked voter and the witnesses but W.
The leader has said "unseated W: has recorded nothing for".

The disk of W recovers. Within 10 s, the panel is the witnesses.
