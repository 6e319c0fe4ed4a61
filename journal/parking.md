# Parking: a command that lacks a record waits alone

## The problem
A batch ran only when all its records had come, and its stream waited behind it. A batch at the peak names some 400 keys, so it needed nearly every store, and every write waited for the slowest.
[Hedging](slow-stores.md) bounded that at about 30 ms, but only while another site lives. Keeping accounts in the log's memory does not cure it either: if one command in a hundred needs a store, so do seven batches of 200 in eight.

The new rule is that a command which lacks a record is parked, with the later commands of its connection, and nobody else waits. [The architecture](../internal/lognode/README.md#parking) describes it.

## Exactly once, in parts
A batch used to be the unit of exactly-once: one entry had its effects, its replies and the stream's number. Now a batch may span entries, and a new leader must know which commands are left, and in which order they must run.

**Which commands have run.**

| option | verdict |
|---|---|
| A record for each part | The sweep of a dead stream and a new leader would both have to learn how many parts each batch has, and each part would cost a store one more key and tombstone |
| Late replies in the stream's record | That record is in every entry, so each late reply would be logged again for a whole round trip |
| Rewrite the batch's one record of replies, with a placeholder for each parked command | Chosen. Replay, confirmation and the sweep stay as they were. The answer to the gateway is the same list, so there is no new message, and any later answer makes up for a lost one |

Rewriting costs the square of a batch's size if each command resumes alone. So after 128 KiB of rewritten replies, the rest of a batch runs as one part.

**In which order.** The gateway already put each connection's commands in a *chain*, for [deferrals](costs.md).

| option | verdict |
|---|---|
| Log the chains that have parked commands | Without resident accounts that is thousands of numbers in every entry during a stall |
| A new leader defers all that its predecessor had parked | It would still need those chains, or else have to defer every command of the stream, which adds a round trip to each failover |
| Log only the numbers of the unfinished batches | Chosen: about a byte each. The gateway sends those batches again anyway, and a leader begins no later one until it has them, so it rebuilds the chains from the batches |

Only the chosen options of these two tables were built.

## Traps that the design had to close
- **A stop must outlast the parked commands of its chain.** A deferral stops its chain until a batch confirms it. That batch can now begin while an older one still has a parked link, which the gateway has sent anew.
  It is [the INCR that ran twice](bug-withdrawn-batch-runs-twice.md) by another road. Stops now end by the confirmation in the oldest unfinished batch.
- **Replies must reach a connection in order, although answers can be lost.** If the answer with the first command's reply is lost, and the second's deferral arrives, the gateway takes back both, and the first runs twice. Each ticket now has a turn.
- **Later batches would keep a stream alive,** and with it a parked payment, until the id of its retry had been forgotten. A stream's life is renewed only when its oldest unfinished batch ends.
- **The limit on keys being fetched would stall everybody again,** because a silent store soon owes all of them. Parked jobs have a limit of their own.
- **A part in which nothing runs is not worth an entry.** At low load it would also start the gap between entries, and so delay the real one. A batch is split only if it or a later one has a command that is ready.
- **A gateway of release 1.1.0 sends payments outside any chain.** A batch with such a command always runs whole, so parking needed no flag in the batch.

## What it gains
The alternatives are in commit 684ce7d2, where `bench/stalls` switches between them under one load, and were removed by fda9abf9:

    holdout demo --dir demo &           # with HOLDOUT_EXPERIMENT naming a file, for the demo and for the next command
    go run ./bench/stalls -dir demo -accounts 300000 -phase 2s whole,stalls park,stalls defer,stalls cold,whole,stalls cold,stalls

The load was 15,000 writes a second from ordinary clients and as many from deep pipelines, with hot merchants, 1% of old ids, and every answer checked. In a *stall*, one of the leader's stores is stopped for 100 ms in each second.
A *warm* log has accounts and the filter of ids in memory, and a *cold* one fetches everything. Figures are in ms over the floor, for three runs of 2 s a design, which took turns.
Two clusters at a time shared a 32-core virtual EPYC. Those with many stores nearly filled their cores, so compare only within a table.

**Five sites with two stores each, on 16 cores, during stalls.** Hedging is on, and bounds a stall at about 30 ms.

| design | ordinary clients: p90 | p99 | pipelines: p99 |
|---|---|---|---|
| cold, whole batches (as before) | 24, 24, 24 | 30, 29, 29 | 30, 28, 29 |
| cold, parking | 14, 11, 14 | 35, 30, 31 | 35, 30, 31 |
| warm, whole batches | 10, 15, 15 | 27, 30, 28 | 26, 29, 28 |
| **warm, parking** (kept) | 8, 8, 11 | **11, 11, 16** | 25, 25, 29 |
| warm, deferring to the gateway | 9, 8, 11 | 12, 12, 15 | 161, 167, 316 |

**The last site, with 16 stores, on 10 cores, during stalls.** No second copy can stand in.

| design | ordinary clients: p99 | pipelines: p99 |
|---|---|---|
| cold, whole batches (as before) | 109, 118, 114 | 107, 119, 114 |
| cold, parking | 46, 62, 48 | 109, 111, 107 |
| warm, whole batches | 97, 87, 68 | not valid (1) |
| **warm, parking** (kept) | **27, 42, 31** | 28, 125, 46 |
| warm, deferring to the gateway | 35, 37, 37 | 1,803, 1,747, 1,673 |

(1) This phase followed one of deferring, and began with its backlog. Without stalls, this cluster's p99 was 28 to 41.

- **Neither half is enough.** Memory alone leaves the p99 where it was, since most batches hold an old id. Parking alone helps the p90, and the p99 only where a stall meets few commands. Together they hide a stall from ordinary clients.
- **Deep pipelines gain little.** Each of these carries thousands of writes a second, so it soon sends an old id to the stalled store, and all behind that must wait. Only a promise weaker than the order of a connection could change this.
- **Deferring to the gateway lost.** It is the smaller change, and as good for ordinary clients. But each deferral takes back a pipeline's whole window for a round trip, and the next window has the next old id. With 16 stores, pipelines fell behind without any stall: their median was 129 to 393 ms.
- **Splitting at once, without the wait of 1 ms,** could not be told from the noise (p99 of 11, 17 and 37 against 14, 15 and 51, with two stores and no stall). The wait stays, because it saves a record and a message for most batches.
- **Gathering fetches for 4 ms** costs a cold log with two stores 2.5 to 2.8 ms at the median, and gains one with 64 stores 7 to 17, because the cores were full of small messages. A warm log sends a hundredth of those fetches, so it was not kept.
- **Closing an entry at once when none is under way,** instead of after the gap, showed no gain without distance between the sites. The medians were 2.7 to 3.3 ms against 2.4 to 2.9 at 300 writes a second, and 4.0 to 7.7 against 6.4 to 7.3 at 2,000, on four shared cores.

## Many stores, and what parking costs
A second series gave one cluster all 32 cores, of which the leader's stores had 14 to themselves. It added 30,000 reads a second, and the log was warm. These are ordinary clients' writes, at commit 684ce7d2:

| stores at the leader's site | parking, calm: p50 | p99 | whole batches, calm: p99 | parking, stalls: p99 | whole batches, stalls: p99 |
|---|---|---|---|---|---|
| 2 | 6.6, 6.5, 5.7 | 13, 18, 13 | 13, 12, 12 | **12, 13, 13** | 26, 25, 27 |
| 16 | 12, 11, 10 | 31, 27, 21 | 23, 23, 19 | 33, 24, 22 | 22, 22, 25 |
| 64 | 24, 18, 19 | 66, 43, 46 | 55, 54, 40 | 48, 44, 41 | 56, 54, 51 |

Pipelines were within about 1 ms of these, except during stalls. With two stores they then had 25 with parking, and 27 to 30 without.

**The goal that 16 and 64 stores come within 3 ms of two is missed,** by about 14 and 33 ms at the p99. Our wrong guess was that waiting for the slowest store made that difference. Now 99 writes in 100 ask no store, and yet the *median* rises from 6 ms to 19.
So the cost is that of the messages themselves. The leader sends each entry to every store, hears a report from each, and divides every read among them, and on one machine all that shares cores, a kernel and a disk with the write's own path.
We have not separated those causes, nor tried separate machines. The next thing to try is to feed a store only every 10 ms unless a read is waiting for it, which is possible now that writes do not depend on it.

**Parking is not free when nothing stalls.** With two stores its p99 was worse than that of whole batches in all six pairs of runs, in either order: by 0.2 to 6 ms in five, and by 40 in one. With 16 it was worse in four of six. The medians were within 1 ms.
Phases of 2 s are too short to say why. A part costs a record, a message and the gap after its entry, and on a busy machine a healthy store often takes over 1 ms. A longer wait before splitting is the first thing to measure.

## The sequencer's goroutine
With [accounts in the log's memory](../docs/log-memory.md), a payment needs no store, but its lookups fell to the one goroutine that all writes pass through.
In a profile of one site at 120,000 writes a second, on four shared cores, that goroutine took 3.3 µs a write: 1.15 to execute, 0.75 to look records up, 0.4 to check what batches lack, 0.25 to refresh them, and 0.3 to propose.

- **The lookup moved to the goroutine that reads the batch** (`Listed.LookUp`). Its result is treated like a store's answer, which the overlay corrects at the batch's turn. So the overlay is searched once and not twice, and holds are followed once and not three times.
  The price is that the overlay must keep all that is written while a batch is queued.
- **The fork and join for a backlog was deleted** (`overlap.go`, [built earlier](cpu.md#the-executor)). A warm log leaves it nothing to do.

`go test ./internal/lognode/sequencer -run - -bench Transfers`, two runs each on shared cores, in ns on that goroutine:

| | without the fork | with it |
|---|---|---|
| a warm log | 1,426; 1,468 | 1,393; 1,448 |
| a cold log | 1,726; 1,737 | 1,471; 1,629 |

And in thousands of writes a second, on five sites and 32 cores, with a million accounts and 700,000 offered for 4.5 s (`holdout bench --pipeline --day 0`, commit 684ce7d2):

| | three runs |
|---|---|
| warm, looked up by the sequencer, with the fork | 237, 275, 274 |
| **warm, looked up by the connections, without the fork** (kept) | **294, 320, 313** |
| cold, with the fork | 279, 289, 302 |
| **cold, without the fork** (kept) | 233, 263, 282 |

So a warm log gains 14 to 24%, and a cold one pays 7 to 16% for the simpler code, until it has loaded its memory. **Both are below the 404,000 to 421,000 of release 1.1.0,** which made no postings. [A later comparison](speed-with-postings.md) ran the two side by side.
At the peak of 150,000 writes and 600,000 reads, a write's p99 was 96, 26 and 26 ms over the floor, against a goal of 10.
In the warm benchmark 78% of the goroutine's time is the engine's, spread thinly over decoding and encoding records. So the next gain must come from typed records, and from workers that decode and encode them.

## The roofline

At best, a stall costs nothing to the commands that do not need the stalled store. So the floor is the p99 of calm runs with whole batches, which was measured as 12 to 13 ms with two stores. Ordinary clients reach that during stalls. Deep pipelines have 25 ms, which is near the 30 ms at which hedging ends a stall.

The rate of writes is limited by the sequencer's goroutine. Its measured 1.45 µs in the benchmark give a computed ceiling of 690,000 writes a second, and the 294,000 to 320,000 that were measured on five sites are under half of that. [A later entry](write-ceiling.md#each-stage-and-its-roofline) has the floor of each stage.

## Planted faults
`TestParkingUnderChaos` came first, with stories beside it. We then took out one rule at a time.

| fault | caught by |
|---|---|
| A new command overtakes a parked one of its chain | 55 of 60 schedules, and three stories |
| A parked command resumes before an earlier one of its chain | 39 of 60 schedules |
| A new leader runs the whole batch again | 33 of 60 schedules, and a story |
| A new leader begins a batch before it has the unfinished ones; a repeat of a parked batch is queued; a part runs on records that were not refreshed, or that the overlay no longer covers | the schedules, which end in a panic |
| Later batches renew the stream's life; a part uses a disputed copy | a story each |
| A stop ends too early; an unfinished batch is confirmed; a chain does not wake the next batch; a parked job does not pin the overlay | **nothing, at first.** Each has a story now |

With the first fault planted, every schedule of `TestStalls` that we looked at failed within six seconds of virtual time. With the third, 2 of 12 did.

The first of those last four would have run a write twice. The random schedules missed it because it needs a deferral to be released, heard and confirmed within the millisecond before the next parked link has its turn.

Index: speed, in the order of the work | a command that lacks a record waits alone: exactly-once in parts, and what it gains
