# A party to a dispute could not return after an outage

**What remains of this is now [a limit of the fault model](limits-checked.md).**

**Found by** an independent model testing the copies of the data, on real processes. The same fault was a known issue for a site that loses its log.

## How it showed

Two sites disputed a partition. The one with the right copy was then down for longer than `log_size` reaches. It returned with every disk intact, but could neither vote nor be trusted. The operator's only way on was to trust the wrong copy.

## The cause

A store that its log has left behind needs a source for every partition, and the other party withholds a disputed one. That is right, since a copy would replace the very records that may be the true ones.

## The fix

No client writes to a disputed partition. So the party keeps its own keys, accounts, holds, ids and statement entries there, on top of its old files, as in any [catch-up by difference](catching-up-by-difference.md).
It fetches only what does change during a dispute: the records of streams and of the layout, and new blocks of postings.

[We had given this up once](bug-disputed-partition-is-served.md#a-party-that-lost-its-log), for want of a proof that the party has missed no client's write. We had looked for that proof in the wrong place.

| proof | outcome |
|---|---|
| The partition was disputed when the store left, and still is | Wrong. The layout can reach a store before the last writes do. And the partition may have been decided, served and disputed again |
| The ruling records the index at which the refusal began | Wrong. The leader refuses only a moment later, and a new leader may serve the partition until it has read the ruling |
| The ruling records each party's digest | Ids lapse all the time, so the digests change without any write |
| Keep the log for as long as the dispute lasts | That fills the disk, and does not help a site that has lost its log |
| **A peer says after which index it has applied no such write** | Chosen, and the only one built. It rests on the entries themselves |

Each store tracks that index for its disputed partitions (`db.Unchanged`), and saves it with the state of its partitions, so it outlasts a restart. It is part of the store's offer.
The party rebuilds only if a peer of the same history names an index that its own disk has reached. The peer checks again for each view that it sends from. The field and the request need format 8.

Our first version, 318cfd4e, began to count when a store heard of the dispute. That barred a party which had crashed just then, although it had missed nothing. A store now keeps the index of each partition's last write in memory, and starts from that.

## What remains

A party still waits if no peer can give that proof. That is so if its disk lacks the last write to the partition, as after a crash before its next flush, which can be up to 30 s later. It then really lacks an acknowledged write, and no other party's version of that can be told right.
There is no proof either if a forced recovery has carried every other party's store over entries that it never applied. The log that had those is lost, so two histories that differ only in such an entry leave the same peer behind, and in one of them the party lacks a write.
A party that had applied entries which the recovery gave up is of another history, and is set aside like any such store. `holdout backup --disputed` still saves a copy that waits.
`TestAPartyReturnsThoughNoPeerCanProveThatItMissedNoWrite` shows the case of the skipped entry, and is expected to fail.

We considered keeping the index if the skipped entries count no client's write. But the expiry of a hold is not counted, and the recovery may have rebalanced an account to match its absence. A party that had applied it would then make money.

## Three more ways to the proof

**A peer that was rebuilt meanwhile** knew nothing from before its copy. Each offer now has the index of every partition's last write, and the receiver adopts it once the partition has arrived, unless its own log has brought a later write.
That costs about 1 KB in each offer to a store that is copying. `TestAPartyReturnsThoughItsPeerWasCopiedAfterItLeft` was the expected failure, and `TestACopyRemembersAClientsWriteFromBeforeItWasMade` shows that it proves nothing false.

**After a forced recovery** no store inherited anything, because a catch-up cuts ids and postings by times and numbers that a recovery may use again. But a party needs no such cut: it keeps all its clients' records, and can fetch every block of postings.
It now inherits its disputed partitions, and only those, if a peer proves that its position is in the history that was kept. `TestAPartyReturnsAfterAForcedRecovery` fails without this. Neither change was tried with real processes.

**A peer that had restarted before it heard of the dispute** could give no proof either. Each write-back now saves the index of every partition's last write, in about 1 KB, from format 8 on. The record counts only at the very position where it was saved, since a recovery or a catch-up skips entries.
We did not put it into the state of the partitions, because each change of that makes the writer seal. `TestAPartyReturnsThoughItsPeerRestartedBeforeItHeardOfTheDispute` fails without it, and `TestAPeerRemembersAClientsWriteFromBeforeItsRestartAndTheDispute` shows that it proves nothing false.

The records that the party fetches come from a copy that may be wrong, since no other has them. The leader reads the same records of streams from that copy already.

## Tests and cost

`TestAPartyKeepsItsSideOfADisputeThroughAnOutage` fails without the fix. `TestTheRightCopyOfADisputedPartitionReturnsToServiceWithoutItsLog` was an expected failure, and passes now. Its history got a marked term, as every real one has, since a term without a mark proves nothing.
`TestAPartyThatHasMissedAClientsWriteDoesNotReturnWithoutIt` fails if the peer does not note a write.

On real processes, with half a million payments, the party was killed and the other's stores were restarted. It returned with its log and without, and every balance was right after `--trust`.

A store notes an index in an array for each effect that it applies. That is lost in the noise: in three alternate runs on a shared machine, `BenchmarkApply` gave 1.63 to 1.78 million keys a second with it, and 1.57 to 1.70 million without.
The peer reads the whole partition once to find the few records that it sends.

Index: the operator's commands | a party to a dispute that its log had left behind could neither vote nor be trusted
