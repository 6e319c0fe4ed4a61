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

## What can still fail by chance

No schedule of the whole-system simulation replays exactly: all 40 traces differed between two runs of the same seeds. So a run on 32 cores tries about 370
new schedules, and a defect that shows in one schedule of 5,000, in the servers or in the judge, fails 7% of runs. That is the test doing its job, and the remedy is to fix
every failure that a [large sweep](whole-system.md) finds.

On two cores the drills' package takes 440 s and the acceptance tests 335 s, of the 600 s that `go test` allows a package. More tests of whole clusters belong in packages of their own.
