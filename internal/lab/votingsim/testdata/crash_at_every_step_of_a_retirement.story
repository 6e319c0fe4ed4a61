For every N of two, three:
The cluster is down to N sites and three witnesses.
Call one of the followers X.
X is retired. Everyone learns the layout. The clients carry on.
For every Y of the leader, X, the living:
At every step of the change:
Y restarts.
Within 10 s, writes resume.
The cluster recovers. Within 10 s, X is gone.
