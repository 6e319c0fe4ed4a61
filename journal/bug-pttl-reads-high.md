# PTTL told more time than a key had left

**How it showed.** An independent review cut the power of two sites and all entry points for 8 s, with one clock 500 ms ahead, and asked for a key's PTTL as soon as a gateway listened. Some answers were too high by the whole outage.
An earlier review had seen the same fault on a healthy demo, where a key was gone at least 54 ms before PTTL had said. The holder of a lock who counts on that answer believes that it has the lock after another can take it.

**Cause.** A read counted from the time of the last released entry, which is always older than the read. A new leader that cannot yet measure the outage makes its first entries with the time from before it.

| option | why it won or lost |
|---|---|
| Send every PTTL whose answer would differ through the log | Built in commit cd3299e. It is exact, but every PTTL of a key with a deadline then takes as long as a write |
| Always count from the leader's estimate of the present, which each read already carries | It costs nothing, but that estimate is an upper bound by the leader's own clock. By reading, a clock that has just leapt by 14 s would make PTTL 14 s too low |
| **Count from the present if it is within 250 ms of the entry, and otherwise go through the log** | Chosen. A healthy cluster stays on the read path, and a wrong clock can take off at most 250 ms |

**Cost.** While entries are more than 250 ms old, as on very slow links or when the log is full, PTTL of a key with a deadline waits as a write does. So does a TTL whose answer has changed since the last entry. The fix needs no new format.

**Test.** `TestATimeToLiveCountsFromTheReadsArrival` read 60000 for 59850 without the fix.

Index: time | PTTL was too high by a whole outage
