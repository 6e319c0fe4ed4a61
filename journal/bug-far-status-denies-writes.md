# From far away, status called a writable cluster not writable

**Found by** the model that fixed [other conclusions from silence](bug-far-status-fails-on-one-denial.md).

**How it showed.** With real processes under TLS and round trips of 360 ms or more, `holdout status` said "NOT WRITABLE: no site answers" while every write succeeded.

**Cause.** A request takes three round trips. Status spent 600 ms on asking for the layout, then gave each process a second, and took silence for an outage.

**Fix.** It asks for the layout and the statuses at once. If after a second no gateway has answered, or the leader of one has not, it waits until 1.6 s. If the answers that could show a way to write are still late, its first word is UNKNOWN.
A refused connection is an answer, and so is a gateway that takes no writes, so those still give NOT WRITABLE. A longer wait was rejected, since status promises to end within 2 s.

| round trip | before | now |
|---|---|---|
| 100 ms | HEALTHY, in 0.66 s | HEALTHY, in 0.36 s |
| 360 ms | NOT WRITABLE | HEALTHY, in 1.14 s |
| 500 ms | NOT WRITABLE | HEALTHY, in 1.56 s |
| 600 ms and 1.5 s | NOT WRITABLE | UNKNOWN, in 1.62 s |

**Test.** `TestDistanceNeverMakesAClusterLookUnwritable`.

**Cost.** While every gateway hangs, status and the dashboard take 1.6 s instead of 1 s. In JSON, `health` can be `unknown`, and `writable` is then false as before.
