# Status and `safe-to-stop` counted on what could not serve

**Fixed.**

**Who found it.** A model that was making "can lose", `safe-to-stop` and changes of layout share one rule, by reading and with a new test on real processes. The half second was a known limit.

**How it showed.**

| counted as a spare | by | harm |
|---|---|---|
| A copy that had lost a dispute, and was not yet replaced | all three | The loss of the trusted copy refused its partitions |
| A log or witness that had died in the last half second | "can lose", even beside "(but chi down)" | The number was too high |
| A witness that had just been stopped, and was named with `--ignore` | `safe-to-stop` | A script could stop two of the last site's three witnesses |
| A gateway whose clock had stopped | `safe-to-stop` | It approved stopping all the others. After a change of leader, status then said NOT WRITABLE |

**The cause.** "Can lose" had its own list of copies. And the commands took the leader's word for a process that they had just failed to reach.

**The fix.** `InService.spareAt` says what a store is good for, and "can lose" takes its copies from there. `InService.Discount` takes out what is known to be gone.
`safe-to-stop` discounts whatever does not answer it. Status discounts only a log or witness whose machine refuses the connection, so that a slow link of the operator's own does not lower the number.
A gateway reports that its clock did not move during the round trip of a status.

**What remains.** A site whose machine falls silent is counted for the half second in which nobody can tell it from a late one. Metrics come from the leader alone, and count any dead site for that long.

**The tests.** `TestACopyThatWasRuledAgainstIsNoSpare`, `TestAnIgnoredWitnessThatTheLeaderHasNotMissedYetIsNoSpare`, `TestAGatewayWhoseClockHasStoppedIsNoSpare`, and a case of `TestWhatTheOperatorIsTold`.

`TestStatusIsTakenAtItsWord` runs three seeds on real processes, with a nearly full disk, stopped clocks, dead witnesses and an old cluster file. It loses as many sites as status allows, and then stops whatever is called safe. A payment must succeed after each step.
It waits for the seats to follow each fault, and not for 15 s, so it does not depend on the machine's speed. `-word-seed` chooses other seeds. The full disk is an answer to `statfs`, which needs no privileges.
At first all three clusters had such disks, whose every call passes through the test's process. With nine clusters on three cores, 31 of 36 runs then failed before the first fault, though nine plain demos ran there.
Now only the cluster that fills a disk has them, and with six clusters on three cores all 18 runs passed.

**The cost.** Status says "can lose 0" from the settling of a dispute until the other copies are proved or replaced, which is true.

Index: availability | "can lose" and `safe-to-stop` counted a copy that was ruled against, and processes that had just died
