# Status hid an unfinished recovery while the old voters took writes

**Found by** an independent model testing the core.

**How it showed.** A recovery suspended a log and a witness, fenced no gateway, and was interrupted. The only voter returned, and took writes on one copy.
Status said that the leader could not hear the log, which would rejoin by itself. It never did. `holdout recover` said that there was nothing to recover from, and `--abandon` cured it without a word.

**Cause.** Only the remedy named a suspension, and status has a remedy only while nothing is writable.

**Fix.** Each log or witness that says that it is fenced is a concern, which names `--abandon`. So does the refusal of `holdout recover` beside a suspended log, and `--abandon` says what it did.

A witness now says in its status whether it heeds a peer's fence. [Status had guessed that](bug-status-calls-fenced-links-cut.md) from the gateways, so one gateway that had missed `--abandon` turned real cuts to every witness into `unknown`. It still guesses for a witness of an earlier release.

**Cost.** A witness's status has one more field. Payments are not touched.

**Tests.** `TestAWritableClusterNamesTheRecoveryThatKeepsHostsOut`, `TestARecoveryThatALeaderStopsNamesTheUnfinishedOne` and two new cases of `TestTheSilenceOfAFencedHostIsNotCalledACut` fail without the fix.

Index: the operator's commands | while the old voters took writes, status blamed the network for suspended hosts
