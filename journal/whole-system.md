# Simulating the whole system

A log trimmed what its own store needed, while its site kept its vote, and acknowledged writes were lost. A hundred thousand seeds of the voting simulator had not seen it,
and could not have: its stores are a number that follows the log. The drills run the real thing, but in real time, and their logs were too large to turn over.
What was missing was a test with the real parts, small limits and cheap time. [docs/simulation.md](../internal/lab/clustersim/README.md) describes the result.

## The choices

| question | options | chosen, and why |
|---|---|---|
| How to get virtual time | Rewrite the servers as state machines, as the core is; patch Go's runtime, so that runs repeat exactly; `testing/synctest` | synctest. It needed no change to how the servers are written, and a plain `go test` runs it. The price is that a seed does not repeat exactly, so every run writes a trace. A failure often comes back with its seed, but not always |
| How a server reaches its machine | Hooks in global variables, as the first trial had; fields of `process.Config` | Fields: `Files`, `Sockets` and `Clock`. The limits were already settings of the cluster |
| One process for all schedules, or one each | In one process a panic ends all, and a bubble cannot end until every goroutine of a crashed Pebble has | One each, on one thread. It exits from inside the bubble, and a panic or a hang costs one schedule |
| How to crash a server | Goroutines cannot be killed | Its disk is copied as a power cut would leave it, and its sockets are cut off, in one instant. It then winds down unseen. File operations take no virtual time, so a crash at a random time would never fall between two of them: one fault therefore waits for a sync and strikes inside it |
| The money's judge | The benchmark's ledger; a ledger of its own | Its own. The benchmark's takes ids to be remembered for ever, and its accounts are written over. Here each payment has an account of its own, so a balance says how often it was paid and a lost partition stays visible. Porcupine's rounds are those of `lab/oracle` |

The first trial took 15 s of CPU for 100 s of a five-site cluster. A schedule now takes about 3 s for some 55 s. Most clusters are small, since two sites reach the hard states
sooner than five, and a reader in the simulated network is woken once for a message, when it arrives. A profile of what is left is flat: no function of ours has over a tenth.

## Time stands still at a mutex

A bubble's clock moves only when every goroutine is blocked on a channel, a timer or a condition. Waiting for a `sync.Mutex` does not count. Two of the first 120 schedules hung:

- The transport held a mutex while a handler blocked, and the peer's next connection waited for it. It is now a channel.
- Pebble holds its commit mutex while writes are stalled behind a flush. That is not ours to change, so a store's disk cannot stall here.

A watchdog outside the bubble now turns such a hang into a failure with all the stacks.

## Does it find the bugs that we knew?

On the code as it was before the fix, 4 of the first 120 schedules lost data for good, all with a store down at one of two sites. Only two were the known case, in which the other
site is then destroyed. In the other two no site was destroyed at all: the other site came back with its log rolled back, and its log was started over past what its stores held.

The [mutants](../internal/lab/mutants/cluster_test.go) keep this shown. No story is written for them; each must be found by random schedules. Of 300 schedules:

| without this rule | caught by | as |
|---|---|---|
| A voter keeps the log for its store that is down | 7 | data that cannot be had again |
| Ids age only while the cluster is writable | 101 | a payment made twice, or an id forgotten early |
| A read is confirmed by a quorum | 19 | a stale read |
| The log is synced before it counts | 102 | lost writes |
| A write that has left the gateway is not refused for certain | 61 | an UNAVAILABLE that took effect, or a history that is not linearizable |
| A reply waits for other sites | 54 | mostly a write acknowledged without a quorum |
| A dead site is voted out | 70 | mostly writes that do not resume |
| A hold that is due is released | 299 | money that stays set aside |

    go test ./internal/lab/mutants -v -timeout 0 -run RandomSchedules -census 300

Two of them taught us something about the schedules:

- **The stale read was found by none of 300.** It needs a leader that is cut off, with its clock stopped, and with clients on its side: three independent faults. It is now one fault.
- **The lost write was found by 1 of 300.** It needs a store to stay down and then the one whole site to die. Now, when a voter has a store down, half of the next failures take a whole voter.
  Half of the runs also draw from only four kinds of fault, so that each comes several times.

## What it found

| schedules | what the clients saw | cause | fix |
|---|---|---|---|
| 1 of 2,800 | An id was forgotten after 9 s of its 12 | The leader's clock ran at three times the true rate. The last reading of a place that fell silent was carried forward by that clock, which put the log's time over 600 ms ahead. From there on the log went by the leader's clock alone, and so did the uptime | The log's time gains no more on the other clocks than it had ([logtime.go](../internal/lognode/logtime/logtime.go)) |
| 1 of 2,800 | A key was read 8 s after it had expired | The last site's disk stalled, so the log's time stood still, while reads went on at that time | A read that meets a key which has expired by the leader's running clock goes through the log |
| 19 of 7,200 | Sound sites were voted out, down to the last, and never taken back. Holds were released late. Twice the leader died while it dropped the other site, and writes stopped | A store keeps its last two seconds in memory. With a `log_limit` of about three seconds of writes, every log was full now and then, though nothing had failed | A store in touch has 5 s to flush, even beyond the limit, while the disk has room ([trim.go](../internal/lognode/trim.go)) |
| 1 of 40,000 | The last site never served again after a power cut | The power failed while a store was opening its database. Pebble creates a manifest and a marker that names it, and syncs their directory once. The disk kept the marker alone. Journalling file systems keep that order, but POSIX does not promise it | The directory is synced before a marker is created ([compaction.go](../internal/store/lsm/fs.go)) |

The first sweep of 20,000 found no wrong answer about money, and two limits that the documents did not state. Both are now in [the table](../docs/guarantees.md#when-writes-are-refused):

- **Five schedules stopped for good.** At two sites one was cut off, and the other was elected and had the panel record its first entry. Within seconds its disk was rolled back. The marker is then
  beyond every log, and a witness cannot know that nothing was acknowledged under it. Only a forced recovery helps. The voting simulator had always excused this, but the documents said that the site's return is enough.
- **In two, a key expired over a second early.** The leader's wall clock was behind, and only one other place was in touch. A tie goes to the earlier clock, so the log's time fell behind, and leapt when the tie was broken.
  With two clocks that disagree there is no telling which is right.

For the third bug in the table it was tempting to call the limit too small, and raise it in the test. But nothing tells an operator how many seconds a limit is, and a burst shortens them.

## Where the judge was wrong

- It measured writable time by looking at the logs, and did not look while the schedule waited for a sync. So six ids that were forgotten on time were called early. Time that nobody has looked at now counts as writable.
- A storm emptied a voter's disk and then restarted the other voter. The limits say that this is refused until an operator vouches. Our first remedy was to leave that fault out of storms,
  and a review objected that safety then went untested just there. So the fault is back, the schedule plays the operator, and only the refusal is excused.
- It called a drained store's refusal to start a crash.
- It cannot see a change of membership that was proposed and never committed. Twice such a change needed a host that was then lost along with another, and the refusal was right.
- A link that took 400 ms each way made the only other clock seem behind, and a hold went 76 ms early when the link recovered. That was a defect, and [is fixed](log-time.md#a-late-answer-is-not-a-slow-clock).

## The sweeps

Each ran on 50 virtual machines of 8 cores, in under four minutes, and took 10 to 16 hours of CPU. One machine does the same with

    go test ./internal/lab/clustersim -v -timeout 0 -run 'TestSchedules$' -seed 200000 -schedules 20000

| seeds from | schedules | failed | of those, bugs | limits that the judge did not know, or its own mistakes |
|---|---|---|---|---|
| 100,000 | 20,000 | 8 | 0 | 8 |
| 200,000 | 20,000 | 4 | 1 | 3 |
| 220,000, with the policy that scores arrangements, shortly before it was merged | 10,000 | 0 | | |

A later sweep is described at the end. The second covered 315 hours of the cluster's time:

| what happened | times | in so many schedules |
|---|---|---|
| payments, and payments sent again | 3.1 million, 1.0 million | 20,000 |
| a payment sent again that was safe only since outages do not count | 26,488 | 7,102 |
| a log was seen trimmed | 3.6 million | 19,778 |
| a store was seen to have flushed | 4.4 million | 19,848 |
| a store was rebuilt | 28,087 | 11,615 |
| a partition left a store | 2.1 million | 11,215 |
| a hot spare took a store's place | 2,240 | 2,011 |
| a hold expired | 391,020 | 19,919 |
| an id was seen to be forgotten | 136,834 | 17,310 |
| a site was destroyed | 4,687 | 4,399 |
| the cluster came down to one voter | | 10,902 |
| a write had to be refused | 140,792 | 10,519 |

## Later sweeps

| seed | what happened | now |
|---|---|---|
| 307889 | The only voter's log was emptied 8 ms after it had committed a growth, before the newcomer or the status knew. Writes were refused, as after any loss of the last site's disk. The judge went by the leader's own membership, and demanded service | The judge takes a site for the last until it has said otherwise, provided that no survivor has heard of the growth's end |
| 530071 | On machines that pause for 250 ms now and then, a store passed for out of touch, and was given no time to flush. Sound sites were voted out for their full logs, again and again | A store has that time until it has been silent for a second |

The schedules with lasting faults had never been swept. They failed 13 times in 9,100, always by losing one site fewer than the status had said. None gave a wrong answer. The core's simulator had
not seen any of this, because its faults are far beyond each limit and its links lose messages instead of delaying them. These were all faults near a limit, or TCP's way with loss.

| seeds | what happened | now |
|---|---|---|
| 520056, 530324, 630656 | A log that syncs in 300 ms takes three syncs to begin a segment, stalls for a second, and is dropped | "Can lose" counts on no log that takes over 200 ms |
| 520220 | A link that loses 40% is mostly in outages, each of which was forgiven | An outage that follows another within 2 s is not. With 5 s, a link that flaps every 3 s cost a seat |
| 520368, 520743, 700098 | Either of two hosts could go, and the advice wavered between them, so neither was unwanted for 5 s on end | The count is paused while another host is unwanted |
| 630848 | A link was too thin at some moments only, so its voter stayed. "Can lose" had assumed that it would go | It also plays through a leader that sees every link at its best |
| 831307 | A link carried 1.5 times the log, until one large write left its voter too far behind | "Can lose" allows for 2.5 times the present rate |
| 831441, 2600067 | A link of 1 KB/s was quick enough for probes, so its witness was seated, and heartbeats then filled it | A witness needs a link that carries them, and links to entry points are tried for that much however idle they are |
| 631256 | At 5% loss, TCP stalls for 1.4 s about once a minute, which dropped one of the last two sites | A site whose link has lately lost probes is waited for 1.2 s more. Going by the longest gap between its messages did not work, since that sees only one direction |
| 2595287 (mixed) | A `SCAN` went on through 112 empty pages, one round trip each, and missed its deadline every time | It answers with an empty page after eight |
| 530114 | One late answer from the only witness made the leader stand back for 5 s, though nobody else could win | It does so only if it could commit the change that it cannot finish |

A link that loses a few percent of its packets looks sound for seconds at a time, and can still stall for longer than any limit. So on such a link the status can be wrong, rarely.
**Seed 820194 still fails.** It is like 831307, but the link was carrying the log, and the limit of a link that carries its load is forgotten. The status cannot then know that a burst will cost the voter.

The next sweep, of 20,000 mixed schedules and 2,000 with lasting faults, failed once. That was a wrong answer: [an id was forgotten early](retention.md) in seed 1062462.
On the same code the core's simulator passed 100,000 plain seeds, and 20,000 of each of its four other kinds.

**Seeds 2590133 and 2595078 still fail.** Each has a link of 1 KB/s between an entry point and a site that does not lead. It answers probes in time, and fills once that site leads.
In the second the thin direction is towards the site, which the rule for witnesses does not look at. The first is not analysed.
Seed 3590059, which has a lossy link to an entry point, failed in one run of five, and is not analysed. In all, 4 of the last 3,400 fresh schedules with lasting faults found the status too high.

The sweep after that, of 20,000 mixed schedules and 1,024 with lasting faults, failed once, with another wrong answer. In seed 8008071 a key was read 20 s after it had expired. After a long outage the new leader held commands
until another place had told it the time, but reads went by the log's old time. They now go by the leader's own clock in that state, which sends a read of such a key after the commands. The seed failed 51 of 128 runs before, and none of 128 since.
On that code, 20,000 fresh mixed schedules passed. One of 512 with lasting faults found the status too high again, beside a lossy link to an entry point (seed 9016878).

Index: how it is tested | the real servers under virtual time: the seams, the judge, and what the schedules found
