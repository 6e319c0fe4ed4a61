# What limits the rate of writes

## The problem

Five sites on one 32-core machine carried about 440,000 writes a second, which is no more than release 1.1.0 did. The goals are 1.5 million, and 3 million with one site.

**Both goals are missed.** Five sites now carry 526,000 to 567,000 writes a second, which is a quarter more. Three limits were removed: a lock that made the resident tables fall behind,
the cliff to which that led, and the one goroutine that listed all the batches of a gateway. The executor's goroutine is the limit now, and the machine is close behind it.

## How it was measured

```sh
bench/ceiling --accounts 3000000 --writes 900000                          # five sites
STORES=6 bench/onesite bench/ceiling --accounts 1000000 --writes 850000   # one site
GOGC=200 go test ./internal/lognode/sequencer -run - -bench UsualMix -benchtime 1x
```

The first two run real processes with the usual mix, in which a third of the writes are steps of holds. "Plain transfers" adds `--holds 0 --plain-keys 0 --repeats 0`.
They had a virtual machine with 32 EPYC cores (Zen 3, whenever we looked) whose host had other tenants. Every rate below is from a load that passed its audit.
The loads are short, at 4 to 6 s, and have 1 to 3 million accounts where the goal says 10 million.

The third is new, and runs only the leader's goroutines. It had four cores of a busy Zen 5 machine. The older `BenchmarkTransfers` gave 0.5 µs for a write, where a cluster took 1.6 to 2.
It had no holds, no resident tables and a small overlay, and it ran on the faster processor. The new one showed the same lag and much the same profile as a cluster.

## The result

8506e0a3 and 57de0fca ran alternately. The newer commit also has changes to the gateways and the stores. One of those, the gateways' longer gap, was measured alone and did not change this rate.

| five sites, run by run | before | now |
|---|---|---|
| thousand writes a second | 433; 455; 434 | **555; 526; 567** |
| the slowest measured second | 347; 402; 332 | 524; 305; 539 |
| the executor's goroutine, in cores | 0.81; 0.93; 0.87 | 0.88; 0.93; 0.86 |
| the leader's log | 3.5; 3.6; 3.5 | 4.0; 4.1; 4.0 |
| the other four logs | 5.2; 5.0; 4.6 | 5.9; 6.0; 6.0 |
| the ten stores | 12.0; 9.6; 8.6 | 10.9; 10.0; 10.9 |
| gateways, load and links | 3.8; 4.0; 3.9 | 4.2; 4.4; 4.5 |
| seconds that the cores waited for their host | 12; 10; 2 | 8; 2; 1 |

We do not know the cause of the one second with 305,000.

With one site of six stores and 2 million accounts, one run on a calm host carried 604,000 writes a second.
An alternate comparison met a host that kept the cores waiting for 266 to 429 s in each run. It gave 117, 154 and 95 thousand before, and 166, 389 and 301 now.
Four of those six runs passed their time limit during a second load, so they say little.

With only one store, that store is the limit: 8506e0a3 carried 321,000 a second, while the store took 4.1 cores and the executor 0.5. We did not measure that again.

## Each stage and its roofline

These are nanoseconds for one write of the usual mix, at the leader of five sites. The floors are estimates for a plain transfer, from 35 ns for a cache miss in a batch and 20 to 50 for a hash.
1.5 million writes a second leave 670 ns to each stage that has only one goroutine.

| stage | goroutines | floor | before | now | so it ends at, a second |
|---|---|---|---|---|---|
| decoding a batch | one for each gateway | 270 for both | 300 | 320 | over 2 million for each gateway |
| listing it, and looking up its records | that one before; now up to four more | | 1,160 | 1,400 | over 2 million for each gateway |
| **executing and encoding** | one | 120 to 200 | 1,970 | **1,620** | 0.6 million |
| expanding an entry, at every log | one at a time | 320 for both | 900 | 730 | 1.4 million |
| applying it to the resident tables, at every log | one | | 1,170, and its waits | 1,010 | 1 million |

So the executor is eight times or more above its floor. With its present structures it touches about 18 cache lines that its core does not have: seven of the batch and its table, four of the overlay's index and
older versions, and seven that it writes. We measured 18 ns for each line even in sequence, so this design cannot go below about 320 ns.

Listing costs more CPU than before, because it now spins where it used to sleep, and makes a second round of prefetches. Expanding was not changed, so its gain shows how much these figures vary.

**The machine is the next limit.** All processes together take 45 µs for a write, so 32 cores end at about 700,000 a second, however fast the executor becomes. The stores have 19 µs of that.

## The lock of the resident tables

The goroutine that applies entries ran for only half of the time, and was still 0.7 to 1.4 s behind. The overlay must keep all that the tables lack, so it grew to between 80 and 300 MB.
At 384 MiB the sequencer gave up the tables and fetched every record, and the rate fell to between 320,000 and 390,000.

That goroutine took a `sync.RWMutex` for each 256 keys, some 5,000 times a second. The goroutines that look up batches held it for a third of the time, mostly while they waited for memory.
We took no profile of blocking. The clue was that a quarter of the writer's time went to cache misses on lines that it had just prefetched, as if it had slept and woken on another core.

The lag also slowed the executor, though not in the way that we first thought. A capture follows its hold by 200 ms in this load. If the tables lack the hold, the executor itself must follow it to its accounts,
with several cache misses in a row. That check took 17% of its time, and now takes 10%.

The steps ran in turn, three times each. The machine's speed varied by half, so the last three columns divide each stage's time by that of expanding, which no step changed.

| step | commit | executor, ns | listing, ns | applying, ns | overlay, MiB | executor | listing | applying |
|---|---|---|---|---|---|---|---|---|
| before | f011ea8d | 782; 1,138; 1,204 | 1,008; 1,242; 1,203 | 728; 914; 931 | 112 to 178 | 2.70 | 2.99 | 2.23 |
| readers wait for memory outside the lock, and all spin before they sleep | 86d3c9bd | 931; 978; 888 | 1,474; 1,496; 1,389 | 976; 958; 908 | 48 to 57 | 2.27 | **3.54** | 2.31 |
| a second round of prefetches, for searches that pass two lines | 653af6aa | 880; 941; 856 | 1,076; 1,048; 1,005 | 544; 537; 526 | 48 | 2.33 | 2.72 | 1.40 |
| readers spin for longer than a writer holds the lock; and the executor's first three changes below | ccb89c9f | 640; 660; 816 | 742; 740; 931 | 374; 377; 492 | 48 to 57 | 2.15 | 2.46 | 1.27 |
| no reader is given the lock while it sleeps | a1509bb9 | 628; 665; 942 | 712; 773; 978 | 373; 403; 523 | 48 to 71 | 2.17 | 2.39 | 1.26 |
| the executor's last change | 09882107 | 857; 692; 935 | 920; 794; 979 | 468; 429; 504 | 53 to 63 | 2.15 | 2.33 | 1.21 |

**The first step alone made things worse.** The sections under the lock were still long, so both sides spun and then slept anyway. The overlay shrank only because listing had become the slowest stage.

**Spinning in front of a `sync.RWMutex` can make a convoy.** That lock is handed to readers while they are still asleep. If they take longer to wake than the writer spins, it sleeps too, and so do the next readers.
The benchmark has one reader, and did not show this. Five sites on a busy host did: decoding and listing took 2.8 to 2.9 µs instead of 1.7, and the rate was 349,000 to 454,000, no better than before.
Readers now sleep on a plain mutex, which is given to nobody who sleeps unless they have starved. Those two stages then took 1.8 µs. That run had a calmer host, so the convoy is inferred and not proved.

**The sequencer now waits for the tables** once they lack 48 MiB of released overlay, which is about 130,000 writes. It does not wait for tables that have taken no entry for 100 ms.
We do not expect a gain from that today, since the tables are faster than the executor. It keeps a machine on which they are slower from reaching the cliff. Only a unit test shows it at work.

## One goroutine for each gateway

With one site, and so one gateway, the rate of plain transfers stayed at 526,000 to 569,000 while the executor was busy for only 60% of the time. The goroutine of the gateway's connection was busy for 94%.
It now only decodes a large batch. Up to four other goroutines list such batches, and deliver them in their order. Small batches are listed in place as before, so a light load pays for no hand-off.

| one site, one run each, with four times the least budget | before this step | after it and the two last steps above |
|---|---|---|
| the usual mix | 495,000, with four stores | 690,000, with six |
| plain transfers | 569,000, with eight stores | 988,000, with six |

## The executor

These are the shares of its time in the three runs with five sites. No single function has over 7%.

| | share |
|---|---|
| holds, captures, releases, LOOKUPs and SETs, which are 40% of the commands | 33% |
| plain payments | 25% |
| prefetching | 16% |
| checking that a batch has all its records, with some of that prefetching | 10% |
| sealing and proposing entries | 6% |
| within the first two: encoding postings | 10% |

Small changes cannot be told from the noise between two runs. So a temporary patch chose one variant at random for each entry of one run, and compared their mean times without the slowest tenth. Each range is from two to four such runs.

| change | the executor's time | kept |
|---|---|---|
| prefetch for 128 commands at a time instead of 32 | 2 to 6% less | yes |
| the same for a whole batch | 13% more than for 128 | no |
| clear a spare segment of the overlay before it is used again | 3 to 6% less | yes |
| read that segment instead | from 5% less to 1% more | no |
| pass over the implied records when an entry is sealed | not measured alone; that loop had 4% | yes |
| hash the key of a SET beforehand, and load a table's lists before its first use | 4 to 6% less together | yes |
| **prefetch instructions in assembly**, four and eight commands ahead (3fb431ca) | 2 to 10% **more** | no |
| **the whole heap on huge pages**, in separate runs | 986 and 982 ns, against 994 and 1,090 | no |
| **profile-guided optimization**, in separate runs | 641, 646 and 845 ns, against 696, 673 and 900 | no; it needs a stored profile, and a second build of every package |

We expected the most from the prefetch instructions. Half of the profile is waits for memory, and such an instruction lets the arithmetic go on meanwhile, which a load in Go does not.
It did not pay. Go cannot inline assembly, so each of a payment's 15 hints is a call. The other thread of the core may also have used those waits already.

We also thought that a small overlay would fit the processor's caches again. It cannot. It must cover the time from a batch's lookup to its turn, which is about 150 ms under overload, and the 100 ms until the stores have an entry. That is 48 MiB in the benchmark.

These were not built:

- **Typed holds.** A hold costs about 1.4 times as much as a plain payment, and a capture twice as much. By the profile, typed values would save about 7%.
- **Encoding postings on another goroutine** could save the 10% above and part of the sealing. But an id's record names its block, whose end depends on the encoded size, and a LOOKUP may read the open block.
- **A stage that finds each key's version before the executor runs,** in order but on its own goroutine, would take the index and most of the prefetching. That is about a quarter.

All three together would give about 1 million writes a second on these cores. Five sites would then need a larger machine, or cheaper stores.

## The budgets and windows stay as they are

Our first guess had been the gateway's budget for ordinary writes. A transfer is charged about 260 bytes, and each of six shards is sure of 24 MiB/s, which gives about 580,000 a second.
But that is the budget's least rate, and not its highest. It rises by itself up to 256 MiB/s, while writes wait in no queue of over 20 ms.

| one run each | the budget as it is | four times the least rate |
|---|---|---|
| five sites, before | 458,000 and 436,000 | 487,000 and 535,000 |
| five sites, now | 542,000 | 552,000 |
| one site, now | 604,000 | 690,000 |

So five sites gain 2% now, and one site 14%. The least rate is the part that no delay takes away. Four times as much would let the pipelines of one gateway alone
keep the executor full, and make the clients of all other gateways wait 150 ms. We kept that protection.
Windows of four times the size, for the stream, the sequencer and Raft, gained under 5% in an earlier run with plain transfers. We did not try them again, since the executor is still full.

## How it was checked

The comparison of a prepared executor with an unprepared one passed for 300 histories. One site ran under overload with `check_every_answer`, and its stores confirmed 5.7 million answers of the resident tables, with no mismatch.
Five overloaded sites lost their leader and passed the audit. One site that was built with the race detector ran under overload, and reported nothing.

## A pause of 0.4 s when the overlay's index doubles

This section and the next are from before the changes above. They call a run noisy if its cores waited for the host for over 20 s.

Every write waits while the index is rebuilt. The new lines are read before they are written. We infer that each fresh page so faults twice,
once to map the shared page of zeros and once to replace it. Three versions ran in turn, with plain transfers for 7 s:

| Version | Longest rebuild in each run | Writes a second |
|---|---|---|
| unchanged | 523 (noisy), 351 and 408 ms | 310,000 (noisy), 544,000 and 567,000 |
| ask for huge pages, and populate them, from 16 MiB on | 55, 64 and 59 ms | 456,000, 475,000 and 540,000 |
| **write zeros to the lines first** | 62, 75 and 75 ms | 509,000, 500,000 and 573,000 |

We chose the last. It is one line, and keeps system calls out of a package that does no I/O.

**It does not raise the rate, and under such an overload it may lower it by up to a tenth.** All six runs without the pause reached the cliff
described above, and none of the three with it did. The likely reason is that the pauses gave the resident tables time to catch up.
We prefer not to stop every payment for 0.4 s, and the cliff needed its own fix either way. The usual mix was not measured with this change.

## The spike at the peak is not caused by the spill of the ids table alone

The guess was that all stores spill their tables of ids at once. They do, but that alone does little harm. Two runs had
10 million accounts, and 150,000 writes and 600,000 reads a second. The p99 is that of each second, and includes the floor.

| Run | Cores waited for the host | All ten stores spilled at | Writes' p99 |
|---|---|---|---|
| 60 s | 231 s | 19, 36 and 53 s | 111 to 220 ms from 18 to 29 s; at most 87 ms at the later two spills |
| 32 s | 2 s | 19 s | 80 to 88 ms for 30 s, and then 96 and 103 ms while two stores wrote back |

So there was no spike on a quiet host. On the noisy one, it came at the same point as before, and the stores' applying and fetching were slow together.
Something at that point may be more sensitive to a busy host, such as the first use of fresh memory. The cause is not proved, and one quiet run does not show that it is cured.

Index: from a command to its reply | why five sites carry about 550,000 writes a second: the lock of the resident tables, listing side by side, and the executor's roofline
