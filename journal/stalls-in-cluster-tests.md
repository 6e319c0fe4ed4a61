# Tests of whole clusters on a machine that stalls

**Problem.** Three runs of `.ci/run` in a row had each failed in one test, by timing or luck. We wanted to know how likely the tests of whole clusters and the sweeps were to be next.
A pause of 200 ms at the leader costs an election, and one of 1.5 s at any log costs that site its vote. So a test must allow for both at any moment.

## What we found

We read the tests first. Most of their mistakes were of three kinds, and [each changed test is listed](changed-fault-tests.md#tests-of-whole-clusters-that-a-stall-could-fail).

1. They took a demo that is writable for one in which all five sites vote.
2. They killed a site without checking that the others still voted, or killed several in turn where they meant all at once.
3. They looked at one status, or demanded an exact count of the changes of the voting set.

We guessed that commands would need retries after UNKNOWN. That was wrong: a gateway rides out an election by itself, and no test met such a reply. So the clients still do not retry.
We also suspected the tests of a restore to any moment and of a bad batch. Neither failed in six runs.

To compare the old tests with the new, we ran four of them three times each on four cores, and paused a random log for 0.3 to 2 s, about once in 8 s in each cluster.
The old tests failed 3 times in 12, and the new ones never. Two of those failures were exact counts of changes. The third can still happen, and is listed below.

## Runs after the changes

All of these passed. Most had about one core for each cluster, which is less than `.ci/run` gives on 32 cores.

| stress | packages, and the number of whole runs |
|---|---|
| One server of a cluster is paused for 0.3 to 2 s, about every 20 s | `acceptance`, `upgrades`, `oracle`, `golden` and `drill`, once each |
| The same, about every 7 s | `acceptance`, `upgrades`, `oracle`, `golden`, `differential` and `clients`, once each |
| All processes, and the test itself, are paused for 1 to 2 s, about every 15 s | those six and `drill`, once each |
| Three copies of the drills share four cores | `drill`, twice more |
| `-race -short`, beside other tests | each of those, `grafana` and `objstore`, once each |

## The sweeps

We had thought that each run of `.ci/run` tries about 370 new schedules. In fact it always tries the same seeds, about 650 on 32 cores, and only the order of goroutines differs.
That order changes less than we feared. On two commits with changes to the servers between them, most mutants were caught by the same seed, and six of them within 5 ms of the same virtual instant.
So a pass on one commit says much about the next run of that commit, and **the sweep should be run again after the last change to a server:**

    go test -timeout 30m ./internal/lab/clustersim -workers 32

That takes about an hour of one core. It passed on `8506e0a3`, `9ec0f5c6` and `7f07a25b`, and most of the replayed seeds passed four more times. No failure in about 2,000 schedules is too few to bound the rate by itself.

## The order of `.ci/run`

The storm and the bad neighbour take every core that they can get, and they ran beside the unit tests that watch a real clock. Five busy clusters also fill five cores, so the sixteen of the later steps had little room beside ten racing schedules.

- *Finish the racing schedules before any test watches a clock.* That is the calmest order, but we estimated 1,300 s for the whole run.
- *Give the drills a step of their own, and lower the priority of the racing schedules.* Chosen. The schedules get three eighths of the cores in place of a third, to make up for their smaller share beside the sweeps.

We expect 1,100 to 1,200 s, where the last run took 1,091 s. That figure is an estimate.

## What can still fail

| tests | what would fail them |
|---|---|
| The drill `maintenance/rolling-restart-of-3` | One of the two remaining voters stalls for 0.5 s while the third restarts, so that only one site votes. [A measured stall now excuses that](restored-fault-tests.md) |
| Tests that run `holdout handover` once | The new leader stalls between its election and the order to keep the lead. This was [a defect of the command](bug-handover-gives-up-after-a-stall.md), and is fixed. A successor that loses its vote just before the command is still refused |
| Tests that kill one of the last two voters | The other one loses its vote in the moment between the last status and the kill |
| The Node examples and clients, and the linters of JavaScript | The npm registry cannot be reached, and its packages are not cached |

Index: how it is tested | what a paused server did to the tests of whole clusters, and how far a sweep repeats
