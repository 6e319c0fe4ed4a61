# Taking the executor apart into stages

## The problem

All writes pass through one goroutine. It took 1.8 µs for a write of the usual mix, and 2.9 with references and limits, so 21 machines carried 527,000 writes a second while none was busy.
[Two rounds](write-ceiling.md) of [small steps](leaders-path.md) had left a flat profile. The aim was 1.8 times less, and if possible 3.6 times. A model did the work and made all the runs.

## The result

**The executor takes half the time in its benchmark, and about two thirds in real processes.** So the first aim is met only in the benchmark, and the second nowhere. The whole log takes 1.2 µs more for a write.

41dcebf0 and 561290e5 ran alternately on an idle machine with 32 EPYC cores. The newer commit also has changes to the other stages, which count in the last three rows. Every load passed its audit.

```sh
GOGC=200 go test ./internal/lognode/sequencer -run - -bench 'UsualMix|TheMixWith' -benchtime 1x
TMPDIR=/dev/shm STORES=6 bench/onesite bench/executor --accounts 1000000 --writes 1100000
```

| ns for a write, run by run | before | now | medians |
|---|---|---|---|
| the executor, in the benchmark of the usual mix | 1,068; 980; 974 | **525; 486; 590** | 1.87 times less |
| with references and limits | 1,461; 1,326; 1,347 | 744; 664; 731 | 1.84 |
| with late stores, so that nearly every batch is parked | 1,229; 1,241; 1,114 | 861; 772; 866 | **1.43** |
| listing, in the usual mix | 1,059; 991; 959 | 1,988; 1,924; 2,253 | **twice as much** |
| the executor, in one real site with its files in memory | 1,593; 1,601; 1,591 | **1,018; 1,033; 1,047** | 1.54 times less |
| the whole log there | 6,106; 5,664; 5,636 | 6,825; 6,954; 7,045 | **23% more** |
| thousand writes a second there | 617; 616; 620 | **799; 798; 780** | 29% more |

The executor ran 99% of the time before, and now 82%. We did not find what ends the rate there now.

These ran on a busy Zen 5 machine. With one hot payee, one run of the benchmark gave 1,101 ns before and 528 at about 5927d5b7.
**With too few cores the gain is small:** a whole site on ten cores carried 284,000 to 298,000 writes a second before, and 290,000 to 296,000 now.
A MULTI of 10,000 transfers takes 8 ms instead of 4.5 to ask for its records, since the executor links a heavy batch itself, and 22 instead of 26 to run. A write's median at the peak was not measured.

## The design

| stage | goroutines | does | package |
|---|---|---|---|
| plan | those that list batches | takes each payment of one leg, HOLD, CAPTURE and RELEASE apart, decodes its accounts and its hold, and encodes the hold's next record with blanks | `engine/plan` |
| link | the same | gives each key a number, in a directory that they share | `engine/overlay` |
| **decide** | one | reads the latest position of each number, applies the rules, writes typed versions, and leaves a draft of 64 bytes for each posting | `engine` |
| encode | up to three | makes blocks and items of the drafts, and the entry of those | `engine/scribe` |

**A stage that finds versions need not be in order.** The earlier plan was a second ordered goroutine, which would tell each command its key's last version. That must know the order of execution beforehand,
and parking, the turns of the streams and rollbacks all change it. A key's *number* depends on none of these. The executor alone keeps the latest position for each number, so no other goroutine can hand it a stale one.
What is left to get wrong is a number that passes to another key too soon. A batch takes a lease when it is linked, the overlay holds the lease while it has any version written under it, and a batch whose lease has expired is linked again.

**A step decides nothing.** Its copy of an account is used only if the overlay has no version of that key. A step that would not simply succeed has written nothing, and runs the long way.
Both ways call the same functions for every rule: `admitLoaded`, `debit`, `judgeCapture`, `postCapture` and `postBack`.

**A block now ends by its weight.** An id's record names its block, so the executor must know where blocks end before they are encoded. The weight is an estimate from lengths, and bounds the encoding within a factor of three.
Blocks of plain payments are about a tenth smaller than before. The format is the same. Any other command that posts first encodes the drafts of the open block itself, so savepoints, scripts and large commands work as they did.

**Nothing waits for a helper to be scheduled.** Each block is encoded by whoever comes to it first, and the executor does what is left when it needs the entry. A helper is woken only for eight blocks, so a light load has none.
The engine starts no goroutine itself. The log hands it a function that does, and no byte depends on whether it has one.

**A full entry is proposed half an entry later.** Helpers finish it while the executor begins the next. That happens only under a backlog, and not while heavy work waits, which needs an empty entry.

## What each step gave

`BenchmarkTheUsualMix` ran once for each row, on a Zen 5 machine whose other cores were busy and whose speed varied by half. So the last column divides by the time for expanding, which no step changed. Differences under a tenth are noise.

| step | commit | cores | executor, ns | relative to expanding |
|---|---|---|---|---|
| before | 41dcebf0 | 4; 10; 10; 10 | 1,539; 1,641; 1,672; 1,564 | 2.37; 2.46; 2.47; 2.35 |
| links, plans and typed holds | 6565aef2 | 4 | 900 | 1.66 |
| **helpers encode blocks, and the executor waits for them at each seal** | ed824a45 | 4; 10 | 1,055; 1,307 | **1.67; 1.94** |
| sealing in the background, steps of 88 bytes instead of 200, one prefetch for a batch, and LOOKUP without allocations | 6cf12a7c | 10 | 757 | 1.28 |
| hints for the prefetch, and prefetching again after a wait | 74dd4dbf | 10 | 852 | 1.24 |

**Encoding on another goroutine gained nothing by itself.** A helper was woken for every two blocks, and each wake cost the executor some 20 µs, or 60 ns a write. The executor still encoded the last blocks of each entry and copied all of it,
which took 200 ns a write. The gain came only with fewer wakes, and with the seal off the executor.

**The hints did not show either.** We keep them because the loop over all links had the most samples of the profile, and the last one for a reason that the benchmark lacks: in a real process, half of the commands ran in a later part of their batch, when its lines had left the cache.

**A trial on 21 machines then carried no more than before,** at 2c0a73d3. The benchmark had no parking, and nearly every real command was parked behind a fetch of its connection. Both causes were ours.
A batch was prefetched only when it was first shown, long before its commands ran. And after sealing a full entry, the executor began the waiting batches without first resuming the parked ones, so it parked each of them whole.
74dd4dbf and 561290e5 fix these, and `BenchmarkTheMixWithLateStores` has that shape. `TestNoBatchBeginsWhileParkedOnesFillTheEntries` fails without the second.

These were considered and not built:

- **Versions that the executor changes in place,** one for each key. They would spare most of its writes, but an undo log and a second way to drop them would replace the queue of versions, on which rollbacks and the order of effects rest.
- **Drafts for every command.** Whether a MULTI or a script has outgrown its block depends on the exact size, and a repeated long name makes any estimate far too high.
- **Blocks whose ends the helper chooses.** Every repeat and LOOKUP of a recent payment would have to wait for it.

## What stands in the way

**Parking comes first.** A parked command is visited twice, and its batch is checked and prefetched twice. That costs 340 ns a write in the benchmark, and deep pipelines park most commands.
**The leader's cores come next.** Linking costs 0.5 to 0.6 µs a write, most of it cache misses in a directory that several cores write, and planning about 0.4.

Without parking, these are the shares of the executor's time at 74dd4dbf.

| | share |
|---|---|
| steps, which are 92% of the commands | 39% |
| prefetching the batch, its keys' positions and their versions | 15% |
| LOOKUP of ended holds, which is 2% of the commands: following, fetching and answering | about 15% |
| SET, replies, and the loop over the commands | about 12% |
| ending blocks, listing an entry's effects, and encoding that no helper had begun | about 15% |

The ordered step still touches about ten cache lines for a write that its core does not have: three of the batch, one or two of positions and old versions, and five that it writes.
The prototype's 0.24 µs had accounts in place and on huge pages, and no overlay, LOOKUP, SET or recorded replies.

## How it was checked

`TestNoStageChangesAReplyOrAnEntry` runs random histories on a leader with all the stages and on an executor with none. Other goroutines plan and link its batches from a store that lags, three streams run out of order,
and batches are parked, entries sealed in the background, the overlay dropped and the leader changed. It has MULTI, scripts, sweeps, limits, pauses of expiry and three formats.

The same histories ran against a copy of the former engine, and every reply and every byte of every entry agreed: 400 histories at de588bde, and 200 at 61a941b9, where the copy ends its blocks by weight too. Another 24 and 12 ran under the race detector. The copy was then deleted.

We planted eight faults. Seven were caught at once: an account from the table although an earlier entry had changed it, an id taken for new likewise, an expired lease taken for valid, a lease that was not held, one that was not renewed,
links of the last leader, and a rollback that skipped the scribe. **The eighth, a hold that is captured twice, got past,** because few histories ended a stored hold twice within the overlay's reach. They now do, and it is caught.

Index: from a command to its reply | plans, links and scribes: how the ordered step came to take a third to a half less time, what that costs other cores, and what is left in it
