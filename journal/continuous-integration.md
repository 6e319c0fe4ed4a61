# A suite that always passes, and does not take long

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
