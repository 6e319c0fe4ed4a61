# From far away, status called a writable cluster not writable

**Found by** the model that fixed [other conclusions from silence](bug-far-status-fails-on-one-denial.md).

**How it showed.** With real processes under TLS and round trips of 360 ms or more, `holdout status` said "NOT WRITABLE: no site answers" while every write succeeded.

**Cause.** A request takes three round trips. Status spent 600 ms on asking for the layout, then gave each process a second, and took silence for an outage.

**Fix.** It asks for the layout and the statuses at once. If after a second the answers show no way to write, but more may come that do, it waits until 1.6 s. If the answers that could show a way to write are still late, its first word is UNKNOWN.
A refused connection is an answer, so dead processes on live machines still give NOT WRITABLE. A longer wait was rejected, since status promises to end within 2 s.

| round trip | before | now |
|---|---|---|
| 100 ms | HEALTHY, in 0.66 s | HEALTHY, in 0.36 s |
| 360 ms | NOT WRITABLE | HEALTHY, in 1.14 s |
| 500 ms | NOT WRITABLE | HEALTHY, in 1.56 s |
| 600 ms and 1.5 s | NOT WRITABLE | UNKNOWN, in 1.62 s |

**A fault in the first fix.** It took one gateway's refusal for that of all. An independent model showed NOT WRITABLE again, beside a near gateway that was cut off.

**Tests.** `TestDistanceNeverMakesAClusterLookUnwritable` and `TestANearGatewayThatIsCutOffDoesNotSpeakForDistantOnes`.

**Cost.** While a gateway hangs and no other takes writes, status and the dashboard take 1.6 s instead of 1 s. A real outage in which a gateway and a log are silent is called UNKNOWN, with its reason and remedy as before. In JSON, `health` can be `unknown`, and `writable` is then false as before.

Index: availability | from far away, status called a writable cluster not writable
