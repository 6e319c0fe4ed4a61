# Status drew conclusions from what it could not hear

**Found by** an independent model testing clients and access, on real processes.

**How it showed.** The entry point beside the operator had missed a new user, and the sites were 240 ms away. `holdout status` exited 1 with "wrong user or secret". Also, an operator who could not reach the leader was told NOT WRITABLE while the gateways took writes.

**Cause.** Status waits 600 ms for a layout, and took a denial for everybody's if nothing else had arrived by then. It believed a gateway only if the leader agreed, or denied the login.

**Fix.** A denial counts only if no process answers the collection either.

A gateway's word cannot simply stand in for a silent leader's, because a gateway believes in a dead leader for 500 ms. So status asks it again 600 ms after the start, and believes it if it still writes through that leader.

Status promises an answer within 2 s, so from far away it cannot hear a gateway at all. It then [says that it does not know](bug-far-status-denies-writes.md). [Commands that act wait longer](bug-far-operator-recovers-a-working-cluster.md).

**Tests.** `TestANearDenialDoesNotSpeakForDistantProcesses`, `TestALeaderOutOfReachIsToldFromOneThatHasJustDied`.

**Cost.** In the half second after a leader's death, status takes 600 ms. A collection can take 1.3 s instead of 1 s while the leader is out of reach.

Index: availability | status took one near denial for everybody's, and an unreachable leader for a dead one
