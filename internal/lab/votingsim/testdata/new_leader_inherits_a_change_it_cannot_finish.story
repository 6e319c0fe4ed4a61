# The proposer of a growth dies, and its peer is elected while out of the
# newcomer's reach. The panel would commit the growth for it, and it could never
# finish. If it leaves the panel alone, the other two can go on without it.
The cluster is down to two sites and three witnesses.
Call one of the dead X.
X returns.
Within 10 s, a change is proposed.
Call the leader L. Call the followers F.
Commit notices from L to everyone are lost.
Append replies from everyone to L are lost.
Within 1 s, F has synced the proposal.
L is isolated. F is cut off from X.
Within 3 s, F is elected. 1 s passes.

F dies. The network heals.
Within 4 s, writes resume.
