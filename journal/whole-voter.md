# A voter can make itself whole

Promise 1 says that an acknowledged write survives if one member of the last voting set does. That was false.

## How it showed

Take the cluster down to two sites, kill one store of the follower, and write until the logs have turned over. Then lose the leader's site, and start the store again.
The survivor was a voter, no disk of it had failed, and half of the accounts were gone.

Two rules, each reasonable, had met. Trimming left a silent store behind as soon as *some peer* had its partitions on disk. And the leader never voted out a site
with a hole if fewer than two whole voters would stay, because most of a copy is better than none. So the follower kept a vote that rested on the other site's disks.
The voting simulator could not see it: its model of a site never trimmed past the stores. It assumed the very thing that the server did not do.

## What to do about it

| option | why not, or why |
|---|---|
| Vote out every site with a hole after 10 s, at two sites too | A store's restart would then leave one voter, and its loss would stop the cluster, though the other site had every write. It also only shortens the window: a small log turns over within the grace. |
| Never trim past a store, and refuse writes at twice `log_size` | Safe, and a small change. But one dead machine at one of five sites would stop all writes after seven minutes of the peak load. |
| **Keep the log while the disk has room; then vote the site out; then trim** | Chosen. A store that is down for an hour catches up from its own log, and writes are refused only when no voter could stand in. |

These were argued, not measured: the first two fail by construction.

**Room is real free space**, less a tenth of the disk or 2 GiB, whichever is less. That reserve is 100 s of the log at the peak. In the drill below the site lost its vote 0.2 s after its log was full.
A reserve of a tenth alone would have called a workstation with 40 GB free full. When room is short, the log first gives up what it keeps for other sites.
`log_limit` is for a log that shares its disk with stores, which it would otherwise starve.

**Who says that a site has no vote.** The first idea was the site's own membership. But a growth can be on its way: the leader saw a healthy site, proposed to take it back, and the site
then trims before it has the entry. A waiting time would close that only by trusting clocks. So the leader says it, in its heartbeats, and only to a site whose last reply said that its log is full.
A site is taken back only after 5 s of healthy replies, and each heartbeat that it answers replaces the word. So it cannot hold the word and be on its way in.

**Stores that nobody has heard** since the log started may need all of it, and get it. They do not count against the vote, or every restart would cost one. They do not count towards
getting a vote back, either: for that, running stores must report every partition on disk. A store that serves a rebuilt partition from memory used to be enough.

**A store that returns on an empty or old disk** breaks the invariant from outside. Its site is now voted out at once, at two sites too, if a voter stays that is not in the same state.
The price is that a small rebuild, which used to end within the grace, now costs two changes of the voting set.

**A snapshot** starts a site's log over, and so cuts its stores off. The leader used to send it and then vote the site out; now it does so in the other order.
It cannot always: the top-ranked of two sites may be needed to commit its own removal. Such a site lacks acknowledged writes already, so the snapshot takes nothing from the promise.

## The hot spare

Keeping the log only buys time. So after `rebuild_after`, the dead store's partitions move to its neighbours, by [the same steps as a drain](layout.md).

- **Ten minutes** is longer than a machine's reboot, and is also what Ceph waits before it marks a disk out. At the peak it is 12 GB of log.
- **A drain would have been the smallest change**, but a drained store leaves the layout and can never rejoin. A machine that was down for eleven minutes would have needed an operator after all.
  So a failed store stays, with no partitions, and gets a share again when it returns.
- **Silence alone is the wrong clock.** After an hour's outage of a whole site, the store that boots last would be given up at once. So time counts only while another store of the site serves.
  And a store that crashes at each start would never be silent for ten minutes, so the count runs down while it works, instead of starting again. Every log keeps the count, so a failover does not reset it.
- **A full log used to stop changes of layout** along with all other writes, which are just what would relieve it. Those now pass.

## Evidence

`holdout drill machine/last-two machine/full-log machine/hot-spare`, at 5,000 writes a second, on a 32-core machine that had other work. Every run kept the promises.

| variant | what happened | worst wait, in each run |
|---|---|---|
| `last-two` | the survivor's store caught up from its own log, and the audit found every write | not judged: a partition has no copy until the store is back |
| `full-log` | status warned; the site was voted out, trimmed, rebuilt its store and was taken back, with no client error; with a store down at both sites, writes were refused | 0.38 and 1.51 s, until that last part |
| `hot-spare` | with `rebuild_after` at 3 s, the site was whole and voting 11 and 19 s after the kill; the store returned, and had its half again 6 and 8 s later | 0.37 and 0.44 s |

Putting the old trimming rule back did not bring the lost write back, which was a surprise: the site then notices that it can no longer make itself whole, and is voted out after the fact.
So the tests check the order of events, and not only the balances.

### On a disk that is really full

The drills reach the limit through `log_limit`, or through a faked error. So we also gave the logs of the last two sites a `tmpfs` of 300 MiB each, mounted on their folders in a demo,
and ran `holdout bench --pipeline --writes 20000 --reads 5000` through three runs. No answer was wrong in any, and every balance was right.

| step | what happened |
|---|---|
| one store is killed | Status named the store and the time left, 42 s, and was right to within a few seconds. The log grew until a tenth of its disk was left. The site was voted out 0.2 s later, and only then trimmed. The slowest write took 0.3 s |
| a store is killed at both sites | One was voted out. The other refused writes with "the log is full", and named the store |
| another program takes the rest of that disk, and the stores return | **The log stopped, and stopped again at each start**, until the other program's file was deleted |

The last was a bug. The log prepares a spare segment in the background, which only saves time, and took the failure of that write for the failure of its disk. Its next trim would have freed half the disk.
A spare is now put off while the disk is full. In the third run both sites voted again within 15 s of the stores' return, with no operator, and went on through a second filling.
A log still stops if its own next entry does not fit. We have not tried this on ext4 or XFS, nor with a store's disk.

## What is weak

- A log reads all of its files when it starts. One that has grown to fill a large disk starts slowly; we have not measured that.
- The log is kept until the rebuild on the neighbours has ended, which for terabytes takes hours. A site may well run out of room first, and then finishes the rebuild without a vote.
- The shares are even, so one neighbour without room stops the hot spare, though the others might have enough between them.
- Nothing here has been run at the peak load, or with a rebuild of more than 100,000 accounts.

Index: running it, and changing it | a write that was lost with every disk intact: keeping the log for a dead store, and the hot spare
