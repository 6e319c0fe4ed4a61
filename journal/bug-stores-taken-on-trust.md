# Stores that could not go back were taken for one history

**Fixed, but for a mistaken `--one-history`:** `TestAMistakenWordJoinsNoTwoHistories` is expected to fail. The proof is under "Where nothing can show it".

**How it showed.** An independent review planned a recovery from two stores of one site, in terms 2 and 5000, with 150 writes each. Neither could go back, and the plan put them together without a word.

**Cause.** Equal counts of writes were taken to mean that no write lies between two stores. If old disks had elected a leader, and only one store had followed it, the counts can be equal and the writes different. Those are then half applied.

**An attempt that failed.** Such stores were refused unless `--from` named their site. But that flag is given for other reasons too, and the survey looked the same for healthy stores on either side of an election.

**Fix.** Each store keeps the last entry that had a write: its position, mark and time, in the batch of the store's own position. `holdout recover` joins stores of different terms only if they name the same one, or go back to one position.
Stores that name different ones are never joined, whatever the flags, nor in one term of format 5 that had two leaders.

| after | the last write comes from |
|---|---|
| a crash, a move, an alignment | the store's database |
| going back | the checkpoint and the redo log |
| a rebuild | a peer's offer, if one in that term answers within a second |
| a restore | the position at which all restored stores begin |
| a run of 1.0.0 | the database, if the count of writes has not changed since |
| none of those | any surveyed store of the same term and count, or else the next write |

It needs no format: 1.0.0 does not look at the key, and is not sent the field.

**Where nothing can show it.** Release 1.0.0 leaves a store its records, one position and a count. Take two stores in terms 2 and 5000 with equal counts. Their disks can be the same, byte for byte, whether one history
had ten writes that touched only one store each, or two histories had ten transfers each, of which each store saw its half: `OPEN` and `SET` can make any state. So no command can tell, and this one refuses, also with `--from`.
They go back to before the doubt, if they can, and the loss is stated. Otherwise `--one-history` brings them into service. Like `holdout vouch`, it is the operator's word for what no disk knows, has no other use, and never overrules evidence.

**Tests.** `TestStoresOfTwoHistoriesThatCannotGoBack` in `maintenance` was the expected failure, and `TestStoresAnElectionApartComeBackIntoService` has the four ways on. Both test the plan, on faked processes.
internal/store/lastwrite_test.go has what real stores say in the survey: of two histories, and after elections, a crash, a rebuild, going back, and a mark that was moved as 1.0.0 would.

**Cost.** About 50 bytes in each batch and offer, and a round trip before a rebuild, or a second if no peer answers. Healthy stores that are an election apart no longer need `--from`.

**Found on the way.** A test that gave a store its order hung once, and not again in 475 runs. Reading found one way there: a store that had just asked its neighbours for their common position could overrule the order with their answer, and never reach the order's index.
It no longer can: `TestALateCommonPositionDoesNotOverruleAnOrder`. No trace of that hang was kept, but see below.

## The attempt to break it

An independent review ran real processes. It let a whole cluster go on twice from a copy of the same disks, with ten other transfers each time, and gave `recover` one store of each, with no log.

| the transfers ran on | result |
|---|---|
| this release, in format 6 or 5 | refused, with any flags |
| release 1.0.0 | **joined without a word, and 24 units of money were gone** |
| one history, with stores an election apart: after a move, and after an upgrade from 1.0.0 | recovered with no flag, and the total was right |

**The hole.** Stores in one term were taken to have had one leader. But 1.0.0 numbers its terms consecutively, so after old disks the same term is the usual case: both stood in term 6.

**Its fix.** A term without a mark counts only if the stores agree, within half a second, on how long the cluster has been down in all: the log's time less its uptime. A history on old disks has been down for longer, by their age.
Otherwise they are treated as stores of two terms. Nor may time run backwards from one store to another, and a store refuses an order that gives its index another time.
The same run is now refused, and healthy stores of 1.0.0 that stood 8 s apart in one term still needed no flag. `TestStoresOfTwoLeadersOfOneTermAreNotPutTogether` and `TestAStoreDoesNotStandForAnotherLeadersEntryOfItsTerm` fail without that.
Two such histories still pass if their downtimes agree by chance. To refuse those too would ask the operator's word for all healthy stores of 1.0.0 that stand apart, and it would then be given for the others as well.

**Cost.** Healthy stores whose last write 1.0.0 applied need `--one-history` also if an outage lies between them.
A store that is down at the last site can be such an outage: on real processes of 1.0.0, one that was stopped 1 s or 8 s before the rest needed the flag.

**The word.** With `--one-history` that run lost the money again, as it must. The plan had ended in "Every write that they have is kept". It now says that nothing has checked the word, and that balances will be wrong if it is mistaken.

`TestARecoveryJoinsStoresAnElectionApartButNotOfTwoHistories` now joins the plan and real stores. No test has a move.
It fails if `compareWrites` takes all stores for one history, and if it ignores their last writes. It passed 20 runs of 20 under `-race`, on two busy cores.

**The hang.** With a neighbour that lags and its answer held up for 150 ms, the test as it was hangs in `align` under the old rule, and passes under the new. The test now flushes first, so it no longer waits there at all.
