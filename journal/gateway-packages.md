# Splitting the gateway

**The problem.** `internal/gateway` had 59 files in one package. Its stream and its read path reached into connections, its sessions into the relay's mutex, and its budgets into both. The feed and parking were about to add to all of them.

**The decision.** Three parts, joined by interfaces that the lower part declares:

| package | files | it sees a connection's pipeline as |
|---|---|---|
| `gateway/session` | 20 | `session.Pipeline`: submit, wait, pay, end |
| `gateway/upstream` | 13 | `upstream.Connection`: look a call up, complete it, take reads back |
| `gateway/admission` | 14 | `admission.Claimant`, for a budget |

The pipelines and their shard stay in `gateway`, which has about 30 files. The pause detector and the queue became small packages.

**An option that we did not take** was a fourth package for the pipelines, which would leave only the listener in `gateway`. About 120 tests run a whole gateway and then look into a pipeline or a shard.
They would have needed exported hooks in the production code, or would have had to live in a package that they do not test.

**How it was done.** The interfaces were first put in while all was still one package, so that the compiler and the tests could check them. A type-aware rename then moved the files, and exported exactly the names that crossed a border.
The list of those names was the review: anything in it that was not part of an interface was a leak to be closed.

**Tests that changed their form.** The model of a flood used to fill a real stream's private queue, and now has a path of its own behind the same interface. Its workloads and assertions are unchanged.
`TestASlowQuorumIsNotTakenForAQueue`, and half of `TestUnderAShortRetentionSilenceCostsNoWrite`, now run in `upstream` on a router without goroutines. The other half ages its stream by moving the clock.
`TestAGatewayIsNotWritableWhileItRefusesAfterAFreeze` now causes its pause through the detector's own methods.

**What it costs.** A ticket now holds an interface, and each command makes a few indirect calls. The gateway before and after the split took turns in one demo, on four shared cores, for 6 s each of `holdout bench --pipeline --writes 20000 --reads 80000`.

Its CPU was 3.03, 3.08 and 2.94 s before, and 3.14, 2.77 and 2.85 s after, which is no difference that these runs can show.

Index: running it, and changing it | the split of the gateway, and what it cost
