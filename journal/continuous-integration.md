# A suite that always passes, and does not take long

The order of the steps, the cap on ports and the number of schedules have changed since: see [lanes](lanes.md).

**Problem.** `.ci/run` took about 16 minutes on 32 cores, and one run hung for ten more. A test was waiting for `holdout trial record` to end after an interrupt.

## The hang

We suspected the load's clients, or a server that never answered. Both guesses were wrong. The folder that an earlier hang had left showed a cluster that
had recovered, served for a moment, and then written nothing more. Its `demo.json` still said that every process ran, which a demo that is stopped in good order does not leave behind.
So the demo had been killed, and the load was patiently waiting for it: three minutes for its open requests, three for its audit, and so on.

Tests started each demo with a parent-death signal, so that a test that is killed leaves no cluster behind. But Linux sends that signal when the *thread* that started the child ends.
The drills run their demos inside the test's process, and give each server a thread that ends with the server. Now and then that was the thread on which
another test had started its demo. Package `demo` knew of this trap and avoided it; the tests' helpers did not.

- *Drop the signal.* A killed test would leave 21 processes running.
- *Hold a thread for each child*, as `demo` does. That is right, but each caller must remember it.
- *Start every child from one thread that never ends.* Chosen, as package `spawn`. A test of the structure refuses the signal anywhere else.

The failure also said nothing about its cause. Now no wait for a child through `demotest` lasts more than 90 s, after which the test shows the child's goroutines,
and a demo that ends by itself fails its test in those words.

## The time

`go test -p 1` compiles, links and runs one package after another, and most packages use few cores. The simulator needs 258 s of two cores,
but 106 s of eight and 96 s of 32, because two long stories run on one thread.

- *Run every package at once.* The sweeps fill every core, and the tests that watch a real clock would fail for it.
- *Run the sweeps at a low priority beside those tests.* That depends on how the machine shares its cores, so we did not try it.
- *Sort the packages by whether they watch a clock.* Chosen. Those that do not run together, and beside the linters. The drills then have the machine
  nearly to themselves, and the others run four at a time, longest first. Everything is compiled once, beforehand. The README's command still runs, and finds the results in Go's cache.

## The race detector's page faults

On one virtual machine of eight cores, the store's tests under the race detector waited in vain all over. We took it for a lack of cores, but nine tenths of the time was the kernel's,
in page faults and in the interrupts that follow them. The detector forgets a large allocation by mapping its shadow memory afresh. `GORACE=clear_shadow_mmap_threshold` has it write zeros instead, which checks the same.

| `go test -race -short -parallel 32 ./internal/store` | seconds | in the kernel | tests that failed |
|---|---|---|---|
| by default | 537 | 2,221 | 11 |
| writing zeros, twice | 144, 143 | 380, 416 | 0, 1 |

On a machine whose page faults are cheap it made no difference. `.ci/run` sets it, and gives each package eight cores.

## Tests that were wrong

Running four packages at once on eight cores, and one on two, found six. Each assumed something that the system does not promise.

| test | what it assumed |
|---|---|
| strangers in the lobby | that connections are accepted in the order of dialling, though several threads accept |
| a store added later | that the demo starts a store before `--no-wait` returns |
| a stream through the links | that it would answer within the 2 s that the proxy gives a silent callee |
| back pressure in the transport | that the kernel buffers less than 32 MiB |
| reads in a moving window, and cached reads | that two hundred reads take under 30 s, even under the race detector |

## What can still fail by chance

No schedule of the whole-system simulation replays exactly: all 40 traces differed between two runs of the same seeds. So a run on 32 cores tries about 370
new schedules, and a defect that shows in one schedule of 5,000, in the servers or in the judge, fails 7% of runs. That is the test doing its job, and the remedy is to fix
every failure that a [large sweep](whole-system.md) finds.

Tests that run real servers still need a machine that does not stall for seconds. On the one with slow page faults, before that remedy, a site was rightly dropped
for its silence and a store was rightly blamed for a late flush, and two tests of `lognode` failed for it. We left those tests as they are.

On two cores the drills' package takes 440 s and the acceptance tests 335 s, of the 600 s that `go test` allows a package. More tests of whole clusters belong in packages of their own.
With the tests of [the bugs since 1.0.0](README.md#bugs), the mutants take 567 s of two cores and the simulator 424 s. So the README's command now allows a package 30 minutes. No test's own limit has changed.

## Sweeps that each took every core

Each sweep of the simulated cluster ran one schedule for every core, and the sweeps ran side by side, so there were several times as many processes as cores.
On 20 cores they passed 44 GiB within half a minute, and were still growing. A schedule takes 0.25 to 0.7 GB, and 1 to 2.6 GB under the race detector. In release 1.1.0 it was up to 0.4 and 1.9 GB.
We first suspected Spin, whose searches may take 0.9 GB each. The sweeps of one process now share the cores, and half as many schedules run at once under the detector. The same seeds are run as before.
With a third as many, the machine used at most about 40 GB, but that step took 539 s on 32 cores while the others were done in under 300.

## When the suite took 25 minutes

One run on 32 cores took 1,428 s: 32 s to compile, 581 s for the sweeps, 172 s for the drills, 216 s for the other tests and 426 s under the race detector.

**We first looked for waste, and found little.** We suspected the logs' resident memory and other large tables, which the detector must shadow. That guess was wrong.
The profile of a schedule is flat. Page faults take 7% with the detector and without it, and the largest single job, which is a log's choice of routes, takes 5%.

| Seed 2 of `TestSchedules`, one run each | seconds | peak memory |
|---|---|---|
| without the detector | 8 | 0.7 GB |
| with it, and `GOGC=400` | 56 | 2.4 GB |
| with `clear_shadow_mmap_threshold` too, which the schedules had never been given | 60 | 2.4 GB |
| with that, and `GOGC=100` | 53 | 1.5 GB |

So the schedules under the detector now have `GOGC=100`, which saves memory and little time. The one real waste was in `wal`: under the detector,
53% of its crash test went to `fmt.Sscanf`, which read the padding of each header one rune at a time.

**Most of the time was lost to poor packing.** For the last 280 s of the sweeps, only the 16 schedules under the detector ran. The next 800 s left most cores idle,
while packages that only compute, such as `store/ids` (177 s), took turns with packages that only wait. Small packages also waited for the 16 port ranges that the acceptance tests held: `cmd/holdout` took 50 s.

- *Run fewer schedules under the detector.* That would check less.
- *Run all of them at once.* That shortens one step, but the later steps still leave the cores idle.
- *Run them on a third of the cores, beside every later step.* Chosen. Packages that mostly compute now run beside the sweeps, and those that need no cluster run beside the drills.
  The acceptance tests, which used to share the machine with 32 tests of `store` under the detector, now share it with at most ten busy threads.

The sweeps run at `nice 8`. At `nice 15` a schedule could get about 1% of a core, which is close to the 0.5% at which its watchdog calls it idle.
From the CPU time of the steps we expect about 16 minutes. That figure is an estimate.

## A search for tests that depend on luck

Two runs in a row had each failed in one test. The second was a real defect of the load: its hot payer was meant to stay near zero, but the top-ups ignored what holds give back.
With half of the payments as holds, the payer received 40.4 cents for every 36.4 that it paid. The test's loop of tries hid this, and could not cure it, since each try began with the last one's balance.

We then read the tests that use a real clock in `gateway`, `net`, `witness` and most of `lab`, and stressed these:

| tests | stress | result |
|---|---|---|
| `gateway`, under the detector | the process is stopped for about 40% of the time, in pauses of up to 120, 400 and 700 ms | 504 of 504 passed |
| `gateway` | six copies beside six busy loops, on two cores | 860 of 860 passed |
| `lab/load`, under the detector | pauses of up to 400 ms | 197 of 197 passed |
| `net/transport`, under the detector | pauses of up to 700 ms | 148 of 152 passed |
| those of `store` on the real clock, under the detector | four at a time on three cores, beside twelve busy loops at `nice 8` | all 45 that ended in the time allowed passed |
| seven of `lab/acceptance` | four clusters at a time on three cores | 14 of 14 passed |

The runs of `gateway` left out its longest tests. [The tests that changed](changed-fault-tests.md#tests-that-depended-on-luck-or-on-the-machines-speed) are listed apart. These margins remained until [the next search](#when-the-whole-process-stands-still), smallest first:

| tests | what would fail them |
|---|---|
| The gateway's tests of a script that closes behind its last command | a pause of 50 ms between two system calls that follow each other |
| `TestAConnectionMayIdleBeforeItsFirstCommand` | a gateway that takes over 100 ms to begin reading after a handshake |
| Acceptance tests that look at one status, such as `TestStatus` and `TestDrainAndHandOver` | a pause long enough for an election, at that moment |
| `TestBackPressureFillsTheQueueAndLosesNothing`, which failed once above | a pause of the whole process for 500 ms. It needs a write that blocks, which the simulated network does not model |

## The README's test command

It should pass on a fresh machine with two cores in about ten minutes, and `.ci/run` should not run anything twice because of it.
`go test -short ./...` would have been a third run of every package, and build tags would hide tests from a plain `go test`. So `.ci/quick` leaves out whole packages, and in `.ci/run` it finds its results in Go's cache.

With an empty build cache and the modules already downloaded, it first passed in 856 s on two cores. Compiling took 222 s, `gateway` 127 s and `store` 80 s.
We then left out four more packages that start whole clusters, which had taken 128 s. That gives about twelve minutes, which misses the goal.
The gateway's tests mostly wait and mostly run one after another, so they are the next place to look.

## When the whole process stands still

A third run failed, in a test of the gateway. Its cause was [a defect of the gateway](bug-closed-client-misjudged.md#two-more-ways-to-misjudge-a-client-under-tls), which the search above had missed with its 1,364 passes.
That search also never paused a process for more than 700 ms, though an earlier failure had shown a hold-up of 2 s. So we read the tests on the real clock in the packages that start no cluster, and asked what such a hold-up would do to each.

| cause | tests | how it was found | remedy |
|---|---|---|---|
| A budget fills, and a pretended site seems silent, while the process stands still | `gateway` | `TestAFloodThatWaitsForItsShareStaysInItsSocket` failed under stress | The tests' clock leaves hold-ups out |
| A hold-up hides the stall that the test plants | `lab/load` | stress | virtual time |
| Another test's bank can take a port that was closed | `lab/load` | reading, so it is unproved | virtual time, which needs no ports |
| Each end of a connection takes the other for silent | `net/transport` | stress | sockets without read deadlines, or a new set-up after a measured hold-up |
| A copy breaks into streams that are too short for the test's fault | `store` | stress | a new set-up if the fault has not struck |
| An operator's command takes a server for down after 1 s | five packages of `operator` | reading | virtual time |
| Under the race detector, a child that is being started holds a copy of a port or a lock that a test beside it has closed and opens again | `store`, `lognode`, `net/transport` | reading | `simtest.AwaitChildStarts` |

The load's pools poll descriptors, so they cannot use `simnet`. Their tests use pairs of Unix sockets, which one goroutine polls in virtual time.
We did not move the gateway's tests to virtual time, because many are about its poller and about what the kernel knows of a connection.
Two first attempts were wrong. One wait counted a waiting command for each connection, though some have two. And the pools still waited in the kernel, which stops virtual time.

**The stress** ran 8 to 16 test processes at once on five cores, with `GOMAXPROCS=32`, and a third or more of them under the race detector. Each ran a random sample of one package's tests.
Half were stopped for 0.5 to 2 s about every 2.5 s, and more often at their start. A quarter were stopped for 50 to 300 ms about four times a second. Three tests that need gigabytes and no real clock were left out.

| sample | processes that failed before | after |
|---|---|---|
| all these packages, most often those on the real clock | 14 of 451: five in `lab/load`, three in `gateway` and six in `net/transport` | 0 of 937 |
| tests of the store's copies alone, which were not quite the same ones both times | 3 of 140 | 0 of 201 |

Without pauses, `lab/load` then passed 80 times, and its tests in virtual time passed 228 more times.

These margins remain, smallest first:

| tests | what would fail them |
|---|---|
| The gateway's tests that count reads or batches, or that sleep after a freeze | One thread that gets no core for 150 to 250 ms while the others run. A hold-up of the whole process does no harm |
| `TestAGracefulCloseDeliversRepliesToAClientThatIsStillSending` | a hold-up of 2.6 s within its half second |
| The tests of a gateway that is stopping | a hold-up of 3 s, in the milliseconds after the stop |
| The tests of `store` on the real clock | A wait of 30 s. Under the race detector most take 1 to 3 s of a core. With a ninth of a core each, several took 20 s, and `TestAStoreThatItsLogLeftBehindStillSupplies` once ran out. Its output was lost, and it did not recur |
| `TestAStartDoesNotWaitForACompactionThatIsDue`, `TestStrangersAreToldWhy`, and the tests of `lab/links` | a hold-up of 10 s |
| The tests of `lab/load` that remain on the real clock | a hold-up of 15 s |

The load's traffic and the delays of `simtest` are still drawn afresh in each run, so a rare defect can still fail a run by chance.

## The three tests that were said to fail by chance

| suspect | what we found |
|---|---|
| Tests that run `holdout handover` | [A defect of the command](bug-handover-gives-up-after-a-stall.md), which is fixed |
| The drill `maintenance/rolling-restart-of-3` | It did not fail beside the sweeps. One of three sites is voted out before it stops, by design, and one of the other two that then falls silent for 0.5 s is dropped so that writes go on. Waiting longer would slow a real failover, so we changed neither the servers nor the drill. Such a stall still fails it |
| `TestAStoreThatItsLogLeftBehindStillSupplies` | We could not make it fail, so its cause is still unknown. It passed 125 times with six copies on three busy cores, and 15 times under the race detector, where it took at most 4.3 s |

Our first attempt was a mistake. It ran about 20 clusters on 11 cores, on a busy disk. Logs paused for a second at a time, and nine tests failed: five of `acceptance`, three of `upgrades` and one drill.
Most gave up waiting for a healthy status, which such links rightly deny. Neither of the two failed drills found a broken promise. All nine passed with about a core for each cluster. Those runs showed three margins that we had not listed:

| test | what fails it |
|---|---|
| `TestAnyMomentIsRestoredAfterFaultsAndTheLossOfTheCluster` | A snapshot to SeaweedFS that takes over 90 s. One of 0.9 MiB took over 45 s beside eight other clusters. Alone on three cores, the whole test took 64 s |
| `TestACaptureThatARestoreGaveUpCanBeSentAgain` | A backup that outlasts the 20 s of the test's hold |
| `TestTheActiveFormatOutlivesEveryKindOfLoss` | A running process that does not answer `finish-upgrade` in time, so that the refusal names it before the stopped site |

Index: how it is tested | a test that hung because a thread ended, and which tests may share the cores
