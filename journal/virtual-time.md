# The tests of the store and the log in virtual time

## The problem

The tests of `store` and `lognode` ran real servers on loopback sockets and the real clock.
They spent much of their time waiting, each rig took one of the machine's 16 port ranges, and a busy machine could make an election timeout expire.
Under `testing/synctest`, time passes only while every goroutine of a test is blocked, which removes all three problems.

## The result

Of the tests that start a rig, 104 in `store` and 39 in `lognode` now run in virtual time. Another 27 and 1 stay on the real clock, as do the fuzz targets.
No name, assertion, limit, workload or seed changed.

Each figure is one run of the package's compiled tests on three cores of a shared machine. A build shared those cores during part of the run of `lognode` in the first row.
The last row includes a few tests that were added meanwhile.

| | `store` | `lognode` |
|---|---|---|
| on the real clock | 85 s | 52 s |
| with 14 tests kept on the real clock (`store` with 9 of its 13, and one test skipped) | 31 s | 10 s |
| with 28 kept, as now | 46 s | 10 s |

Part of the gain is that every test in virtual time runs in parallel, where many used to run alone. That part was not measured by itself.
Computing is no cheaper: `store` takes about 40 s of user time either way.

## The form of a test

| option | outcome |
|---|---|
| Put each body in a closure for `synctest.Test` | Not built. It would indent thousands of lines, and hide any real change among them. |
| Keep the body as `testX`, and have `TestX` call `simtest.Run(t, testX)` | Chosen. It adds four lines to a test and leaves the body alone. |
| Give each rig a second constructor for virtual time | Not built. Helpers such as `newLedger` serve both kinds of test, so the rig finds out for itself which time it is in. |

`clock.System` reads its monotonic time from the kernel, which knows nothing of virtual time, so the rigs take `simtest.Clock`.
The network in memory delays each write by 50 to 250 µs. With no delay, two processes that answer each other at once would stop the clock.

One guess was wrong: that Pebble's global pools would carry a channel from one test to another, which `synctest` forbids, so that each test would need its own process. That has not happened in any run.

## Which tests stay on the real clock

A test that passes in virtual time may have become weaker. One that sleeps and then cuts the power wakes only when the store is idle, so its cut would hardly ever fall inside a flush.
Each test that stays says why in its comment.

| reason | tests | how it was found |
|---|---|---|
| A crash, a read or the patrol must overlap other work | 8 | reading |
| A round of a copy must end while the source is at work | 3 | reading |
| The test spins to catch a short moment | 2 | reading |
| Its disk sleeps while another goroutine waits for a mutex | 2 | reading, and a hang in an earlier trial |
| Pebble retries a failed flush without a pause, which stops the clock | 1 | a hang |
| The writer must apply deletions while a copy is under way | 6 | coverage |
| A write to a socket must fail once the peer has hung up, which `simnet` does not model | 3 | coverage |
| Reads race the patrol; two rebuilds overlap; partitions are dropped while their filters are renewed | 3 | coverage |

Reading missed those last twelve. To find them, each of the 157 converted tests ran alone with `-coverprofile`, twice in virtual time and twice on the real clock.
For the real clock, `go test -overlay` replaced `simtest.Run` with a plain call of the body. Ten processes shared three cores, to stretch the work.

| | blocks reached on the real clock | of those, missed in virtual time |
|---|---|---|
| `store` | 3,053 | 16 |
| `lognode` | 1,690 | 8 |

A test of `store` went back if it had lost a part of its own scenario, or if it reliably reached a block that the package's tests as a whole no longer reached.
The other differences were background work, such as the tending of checkpoints, that a short test now ends too soon to see and that other tests reach.

The eight blocks of `lognode` were left. They are turns that a starved process takes, such as a tick that is already due when the leader ends a step, or a fetch that is given up as lost. None is the subject of a test that reached it.
Coverage shows which code ran and not in what order, so it cannot prove that no interleaving was lost.

## What failed now and then

**A hang in `TestStoresThatLosePowerAtAnyMomentComeToOneState`.** Pebble's `MemFS.Link` takes one read lock twice, and `CrashClone` asks for the write lock in between.
`Lock` and `ReuseForWrite` have the same flaw, and `simhost` was open to it too. `simdisk.FS` keeps clones out of all three. Without its lock, all three cases of `TestACloneDeadlocksWithNoOperation` hang.
One lock around the outermost wrapper of the disk would have been simpler, but a test that clones from inside an injected fault could then deadlock with itself.

**"Its redo log is damaged", in the same test.** That was a bug in the store's handling of a torn tail, and was fixed separately.

**`TestNothingIsReportedFlushedBeforeItIsSynced`.** [The store's writer waited for the MANIFEST](bug-writer-waits-for-the-manifest.md). Only the runs on the real clock showed it.

After these changes nothing failed in 4 runs of `store`, 9 of `lognode`, one of each with `-race -short`, 6 more of the store's virtual tests with `-short`, and 8 of the test that used to hang, under the race detector.
Most of those runs shared their three cores with two others.

## The race detector crashed in virtual time

One later run of `lognode` under `-race` died inside ThreadSanitizer. Its output was not kept, so the cause is inferred from Go's source and from [a report of the same symptom](https://go.dev/issue/78156).
Go runs the timers of a virtual clock in one context of the detector. A timer that is already due is run by whichever goroutine reads its channel, so two threads can use that context at once.

Going back to the real clock under the detector would have brought back the timeouts that virtual time had removed. One thread for the whole package would have taken over ten minutes for `store`.
So under the detector each test in virtual time now runs in a process of its own, on one thread, as the cluster's schedules always have. On 17 cores, `lognode` then takes 18 s and `store` 114 s.

Index: how it is tested | the tests of the store and the log in virtual time, and which of them it would have weakened
