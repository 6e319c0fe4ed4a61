# A first gate, and lanes side by side

**Problem.** `.ci/run` took 1,462 s on 32 cores. It showed a fault of formatting only at its end. Its sweeps were a multiple of the cores, so a larger machine was no faster and a smaller one checked less.
After the sweeps, five steps ran in turn, and most of their tests waited on a clock. The aim is 15 minutes with the same tests, and no less steadiness.

## What the work is

The machine was shared, so no whole run could be timed. These parts were each measured once, on five cores of a busy machine, with Go 1.27.3.

| part | seconds of CPU | note |
|---|---|---|
| compiling the tests; again for the race detector | 280; 615 | from a cold cache |
| the linters | 270 | |
| the 105 packages of `.ci/quick` | 770 | 140 of these are the gateway's, in 168 s |
| the 84 acceptance tests | 1,450 | they add up to about 1,750 s, so a cluster uses most of a core |
| the formal model | 210 | |
| one schedule of the cluster | 1 to 4; 13 and 26 in wide shapes | about 670 are run |
| one under the race detector | 11 to 52 | 120 are run, and we measured none in a wide shape |

From these we estimate 21,000 s of CPU in all, of which the schedules are nearly half. Thirty-two cores give 28,800 s in 15 minutes.

## The options

- *Give every lane cores of its own.* That was the review's advice, and our first plan. But a cluster leaves part of its cores idle, and the sum of the reserved cores came to about 30,000 s.
- *Let the sweeps use every core at `SCHED_IDLE`.* A waking server would then always come first. But that priority gets 0.3% of a busy core, and a schedule's watchdog calls it hung below 0.5%. We did not try it.
- *Keep the clusters' folders in memory,* so that no lane's writes can stall another's. The tests would then no longer meet a real disk.
- *Separate cores for the lanes that watch a clock, with the sweeps beneath most of them at `nice` 8 or 10.* Chosen. The drills and the independent check hold answers to about a second, so they have eight cores that nothing else uses. The other tests allow 30 s or more, or [had passed beside busy loops](continuous-integration.md#a-search-for-tests-that-depend-on-luck).

To try that, we ran the acceptance tests five at a time on five cores, with the model and the mutants beneath them. All passed but one, which expected a message that had just been changed.
The lanes still share one disk. So the large compilations, including the release's four, belong to the gate, which ends before the lanes begin.

Memory limits the sweeps' threads. Under the detector the tests of `store` passed 9 GiB on five cores, and from such figures we estimate 70 GB for a whole run.
The schedules under the detector are the longest job, so they have the higher priority.

## The first whole run

From a cold cache it took 1,129 s and 27,000 s of CPU, so our estimate was a fifth too low. Perfect packing would give 840 s. The gate took 121 s, and the drills' cores idled from 648 s on.
Three steps failed, each in one test, so the last stage did not run.

| step | seconds of CPU | ended at |
|---|---|---|
| schedules-race | 7,642 | 1,129 s |
| schedules | 3,341 | 1,007 s |
| computing-race | 2,215 | 1,061 s |
| acceptance; under the detector | 1,631; 1,877 | 335 s; 745 s |
| drills; stories | 1,728; 594 | 518 s; 648 s |
| release | 1,111 | 112 s |
| clusters-race | 913 | 940 s |
| voting, and the model behind it | 791; 215 | 1,033 s; 1,090 s |

### We found little waste

We profiled seed 1 of `TestSchedules` with `perf`, on a busy machine with Go 1.26.8. It took 4.7 s of CPU, and 47 s under the detector, of which 2.8 s were the kernel's.

- *The clearing of shadow memory.* A sweep overwrites `GORACE`, so CI's threshold never reaches a schedule. Passing it on cut page faults from 882,000 to 722,000, but CPU went from 47.4 s to 48.1 s. We left it.
- *Huge pages.* The kernel has only 6% of the samples under the detector, so we did not try them.
- *Whole files copied at each sync.* Pebble's `MemFS` does that. It costs 5% without the detector, and with it 7% or more: the detector's checks of ranges are 20%, and a third of those samples have no stack. This is the one real waste that we saw. Removing it needs a file system of our own that copies only the changed blocks, which is not built.
- The rest is flat. The detector's checks of single reads and writes are about 30%, in a schedule and in the first 20 s of the store's tests.

### So the plan changed, and not the work

These changes save no CPU. We tried the script with stub steps, and the ends below are estimates from the table.

| change | expected gain |
|---|---|
| When the stories end, `open-cores` gives their eight cores to the running sweeps, and `clusters-race` runs there. | 3,800 s of idle cores come into use; `clusters-race` ends at about 845 s |
| `computing-race` has its lane to itself, and `computing` follows `etcd`, four packages at a time. | they end at about 860 s and 830 s |
| The model runs in the gate, which had a fifth of its cores' time to spare. | 57 s off the voting lane |
| The voting lane has 8 threads, not 4. The sweeps have 16 and 9, not 14 and 8. | they can fill the cores that come free |
| Schedules of wide shapes take their turns first. | the longest schedules no longer begin last, while cores idle |

The voting lane averaged less than one core, which looked like one long serial test. Its sweeps were parallel already, but each thread at `nice` 10 gets only part of a busy core. The two stories of two million entries are single simulations of 27 s each, which cannot be split.
We expect about 930 s in all, which is still over the aim.

## What would have checked less unnoticed

- A demo gives each server a quarter of the machine's cores as threads, and a gateway's shards follow its threads. In a lane of ten cores the gateways would have had two threads, and not eight. So those lanes set `GOMAXPROCS=8`, which the servers inherit.
- The test of short time slices skips itself below eight cores, so its lane has eight.
- A short drill's load follows the cores of its share. That is still eight cores. The lighter drills now run two to a share at the same load, and the storm, the neighbour, the laggard and those that limit waits have a share each.
- A step could be lost while moving it between lanes. The script refuses a plan that does not have each step once.

## The number of schedules

`-scale` replaces the count of cores, and `.ci/run` gives 32, so it runs the same seeds as it did on 32 cores. The default is 2, since a plain `go test` on two cores could not finish 670 schedules within Go's ten minutes.

## Ports

All packages shared 12 ranges of ports and four spare ones, which lanes side by side would have queued for. The review proposed a loopback address for each cluster. That would need an option in the demo and in every test that names 127.0.0.1, and macOS has only that address by default.
The ranges had ended at 16384 only because one kernel's ephemeral ports begin there. They now reach up to wherever the kernel's begin, which gives 49 on Linux's defaults. A lane's cores limit its clusters before the ports do.

## The gateway's tests

We expected that running them side by side would matter. It does not: they used 140 s of CPU in their 168 s, and their lane has time to spare. Many of them count allocations or fill the cores, and would disturb each other. So only three more that wait for 5 to 14 s now run in parallel.
The golden folders did matter. They took 74 s one after another, which the whole gate waited for, so the formats now run side by side.

## The second whole run

**The aim of 15 minutes is missed.** With the rebalanced plan, a run from a cold cache took 1,185 s, against 1,129 s for the first and an estimate of 930 s. The gate took 134 s. The run used 30,400 s of CPU, against 27,000, so no plan could have ended before 950 s.
More threads for the sweeps made the same work dearer: the acceptance tests took 2,151 s of CPU instead of 1,631. Wide schedules now start first, yet the last minute had one schedule of wrong clocks on one core.
So the work must shrink. The schedules under the detector take 8,171 s of it, and the release's four builds 1,187.

Neither run was green. The first found a command in the manual that lacked a new flag, and [a panic](bug-schedule-panics-once.md). The second found a test of older folders that expected one log to name a doubt, which only the log with the latest entries names. With the manual and that test mended, a third run was green, in 1,126 s.

## Two cores for each cluster

The acceptance lane ran as many clusters as it has cores, and came to use 82 to 85% of those, beside the sweeps. Four different tests then failed in two runs, and none with a wrong answer. A round of traffic took 0.6 s, a leader missed a status, a backup of nearly no data took over 90 s, and a fifth of the probes on the loopback network were late, so that status saw no site to spare.
The lane now runs half as many at once. That changes no test. On ten cores beside niced busy loops, both steps then passed once, in 469 and 515 s, against 469 to 692 s before.

## Clusters get cores of their own

That was not enough: two of four later runs failed with no wrong answer, the last in `TestOlderFoldersAreRaisedBesideOldVotersThatRunOn`. A model that reviewed the plan found that it broke its own rule. Two packages of eight parallel tests each put up to 16 clusters on eight cores, with up to 41 threads of sweeps beneath them, and the tests of upgrades compiled old releases there.
That test also runs the demo of 1.1.0, whose link simulator [has no priority](bug-busy-cores-look-like-bad-links.md). This is the likeliest cause, and is not proved, since the logs were gone. The aim of 15 minutes is withdrawn, and a run may take 35. No test's limits, timing, workload or seed changed.

| change | why this way |
|---|---|
| A package takes its cores through lock files (package `cores`), and runs one test for each two. One with a single cluster takes four. | We first designed a token for each test. But a test with parallel subtests gives up its place in `-parallel` and keeps its cluster, so tests that wait for tokens can fill every place, and deadlock. |
| The cores are counted, and clusters are not pinned to them. | Servers choose their threads and time slices by the cores that they see, so pinning would test another configuration. |
| Cores 0 to 17 run clusters only. A lane that ends gives its cores to the sweeps. | The sweeps then have 14 cores for most of the run, so their `nice` values rose to keep about the same weight beneath the other lanes. |
| The harness raises every demo's process twice a second, and puts its servers back. | An old demo's servers inherit its priority at each restart. |
| A drill raises its own process, except during any audit. | Go cannot raise some goroutines only, so the drill's clients rise too, as if they had a machine of their own. An audit at that priority could starve the drill beside it. The probes for stalls keep the servers' priority. |
| The gate builds each release once, and starts no cluster. | The golden folders' clusters had run there, beside the compilers. |
| A failed cluster's servers get SIGQUIT, and their whole logs are kept. The test prints how long each waited for a core. | Five failures and a panic are unexplained for want of this. Each sweep also has its own folder of traces, since their seeds had the same file names. |

Without the right to raise a priority, `.ci/run` says so in its summary, and does not fail: a run that passes without it has shown no less.
The clusters of `word_test.go` still have no priority for their links. Those run in the process of all acceptance tests, which would rise with them.

From the last run's 41,000 s of CPU we estimate 26 minutes: 130 s for the gate, about 1,150 s for the lanes of clusters, and 250 s more for the sweeps on all cores.

Index: how it is tested | what the suite costs, which tests may share cores with the sweeps, and what smaller lanes would have left unchecked
