# Parking: a command that lacks a record waits alone

## The problem
A batch ran only when all its records had come, and its stream waited behind it. A batch at the peak names some 400 keys, so it needed nearly every store, and every write waited for the slowest.
[Hedging](slow-stores.md) bounded that at about 30 ms, but only while another site lives. Keeping accounts in the log's memory does not cure it either: if one command in a hundred needs a store, so do seven batches of 200 in eight.

The new rule is that a command which lacks a record is parked, with the later commands of its connection, and nobody else waits. [The architecture](../docs/architecture.md#parking) describes it.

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

So a cold log pays 6 to 17% for the simpler code. In the warm case 78% of the time is now the engine's, so the next gain must come from typed records.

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

The first of those four would have run a write twice. The random schedules missed it because it needs a deferral to be released, heard and confirmed within the millisecond before the next parked link has its turn.
