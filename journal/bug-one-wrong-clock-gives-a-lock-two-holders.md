# One wrong clock gave a lock two holders

Index: time | a write that begins or ends a key's lifetime is parked until most clocks have shown the time

**Who found it.** An independent model testing the voting, on real processes. It had been [a stated limit](bug-stale-answers-bear-out-a-slow-clock.md), since two cures had cost too much.

**How it showed.** With the leader's clock two or three times too fast for half a second, `SET NX PX 1000` was granted again up to 39 ms before the last grant had run out. On the bench a lifetime lost up to 343 ms.

**Cause.** A leader stamps by its own clock until the next answers show it wrong. A clock that has just stopped begins a lifetime before it was asked for, and one that races ends it early.

## The fix

Stamps still come from the leader's clock. Only the two decisions that make a lock wait for other clocks.

- **A lifetime begins** once most places have shown that the log's time has reached the command's arrival. Until then the engine undoes the command and parks it, as if a record were late. That happens while it runs, so a script or a SET NX that writes no deadline does not wait.
- **An expiry is acted on** once most places have shown the deadline. A command that meets an unproven one is parked in the same way, but only once. If it then meets another, it runs, and the leader withholds the answers from that entry on until the proof comes. A new leader does so for all that it inherits.
- **A probe** asks the clocks at once, at most every 4 ms, where the rounds come every 50. It travels beside the entry's own round trip, so withheld answers are seldom late. It is an ordinary question with another number, and needs no format.

| option | why it lost |
|---|---|
| Every batch with a deadline waits whole (cd3299e) | It held up each gateway's whole stream, and holds paid too: the peak's median rose from 50 ms to 78 |
| A SET NX waits out the holds' margin (e421365f) | The waits of a connection add up, to 9.6 s |
| Park a command each time it meets an unproven expiry. Not built | The waits add up again. With lifetimes of 1 s, about one command in 30 would wait 17 ms, so a connection could carry 1,700 a second |
| A second, proven clock for keys. Not built | A read goes by the log's time, so a key that it had missed could come back. That would happen on right clocks |
| Withhold only the one reply. Not built | The next INCR of a semaphore shows that the key had expired, without meeting the expiry itself |

**A wrong guess.** We first took the median for both proofs. The adversary then ended no lock early in 900 stories. But with all clocks set up to 0.5 s apart, one wrong clock still did in 14 stories of 150, by up to 92 ms.
Right clocks differ by up to a round trip, and the wrong one chose a slow one as the median at the start and a fast one at the end. The first proof now takes one place more, so the two share a right clock. That left none in 1,000 stories.

## What it costs

These are three alternating runs on the demo, with all processes and the client on three cores. Each cell has the median and the p99, in ms.

| | d7baeb65 | with the fix |
|---|---|---|
| a lone SET | 43/49; 44/55; 43/46 | 43/53; 47/73; 44/83 |
| a lone SET with EX | 44/47; 47/66; 44/53 | 67/92; 72/91; 69/78 |
| 2,000 `SET NX PX 1500` a second on one connection, on 3,000 keys | 46/68; 46/59; 46/102 | 71/108; 82/125; 79/133 |
| payments on that connection | 46/70; 46/59; 46/105 | 71/111; 82/125; 80/133 |
| payments on another | 45/66; 46/59; 46/96 | 47/78; 54/96; 53/96 |

The other connection's 2 to 8 ms may be the shared cores or the withheld answers; we did not separate them. A parked batch takes a second entry, and a parked script runs twice. A heavy batch with a lifetime or a script waits whole. The peak has no key with a lifetime, and was not run.
Long pipelines of such writes are slower too. In two runs each, 200,000 EXPIREs took 6.4 and 6.7 s where they had taken 4.8 and 5.1, and as many SETs with EX took 5.8 and 9.6 s against 7.3 and 5.0. A hundred of 200 KB took 3.5 and 3.2 s against 1.7 and 1.9. None was refused.
Where an entry is released much sooner than most clocks answer, as with one site and far entry points, withheld answers can be late by that difference.

## Tests

`TestOneWrongClockGivesNoLockTwoHolders` runs the real servers in virtual time, and without the fix grants the lock again 21 ms early. The adversary and `TestOneWrongClockAmongClocksThatDifferGivesNoLockTwoHolders` allow a lock no overlap. The sequencer's `proof_test.go` shows who waits, and for how many probes.
The tester's script had no overlap in its 30 tries, and the shortest gap was 75 ms.

## What is left

- A read goes by the log's time, so it can miss a key for the 0.1 s by which a racing clock can put that ahead. No lock is taken by a read.
- With several clocks running wrong while all are set up to 0.5 s apart, a lock overlapped by up to 50 ms in 1,000 stories, and 102 ms in 4,000.
- That long run also [ended a hold early](bug-far-clock-ends-a-hold-early.md) twice, as it does without the probes.
