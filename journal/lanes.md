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

If the run must be shorter, the sweeps can have the drills' cores too. We estimate that this would save one or two minutes, and we left it for the sake of steadiness.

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

Index: how it is tested | what the suite costs, which tests may share cores with the sweeps, and what smaller lanes would have left unchecked
