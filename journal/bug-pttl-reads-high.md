# PTTL told more than was left

**How it showed.** An independent review asked whether a documented limit was a wrong answer. It was: a client that holds a lock, asks PTTL, and counts from when it asked, believed that it had the lock for some 100 ms after another could take it.
On the demo, with right clocks, a key was gone at least 54 ms before PTTL had said.
PTTL never exceeded the lifetime that was given.

**Cause.** A read counted from the time of the last released entry, which is older than the read: by the wait for the next answers about the time, and by a commit. Nothing bounded that while entries were held up.

**Fix.** The rule for a deadline that may have passed now covers it. A reply that would differ at the present is outdated, and the read goes through the log, where it waits until the log's time has reached its arrival.
To count from the present itself would be faster, but that is the leader's own clock, which may be wrong. It needs no format.

**Test.** `TestATimeToLiveCountsFromTheReadsArrival` read 5000 for 4850 without the fix. It also shows that a TTL whose answer is the same, and a key without a deadline, stay on the read path.

**Cost.** PTTL of a key that has a deadline takes as long as SET with EX, holds up the writes behind it likewise, and waits while writes do. So does a TTL whose answer has changed since the last entry. A gateway that still runs 1.0.0 answers as before.

## The attempt to break it

The author's: in [the runs on the demo](bug-stale-answers-bear-out-a-slow-clock.md#the-attempt-to-break-it), while most clocks were right, no key was gone before a new gateway's PTTL had said.

An independent review read the change, and found no wrong answer. It ran nothing for this.

- A read-only login is judged by the command, before a path is chosen, so it may still ask. Read-only scripts went through the log already.
- A transaction that only reads goes through the log as a whole. One that is too large for that is read again with its first present, which the log's time then passes.
- While the stores' disks are full, only a command that stores something is refused, so PTTL is answered.
- While a *log* is full the leader runs no command. PTTL of a key with a deadline, some TTLs, and the reads that are pipelined with them then fare as writes do. The runbook said that reads go on, and now names the exception.
