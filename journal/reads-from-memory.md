# Reads stay with the stores

## The problem

The leader's log has every account in memory, and still sends each read to a store. [The store's benchmark](store-gates.md) put a read at 2.75 µs of a store's CPU, which is 1.6 cores at the peak.
A first sketch had saved a third of a read's CPU, against the store of release 1.3.0. So we built it properly, and it **lost.**

## The design (`9964859f`, taken back by `65e4d2cf`)

To a read, the memory was one more store, which had only accounts. It answered as of exactly the read's position or not at all, and the stores got whatever it left. So no message and no rule of the gateway changed.

| question | chosen | rejected, and why |
|---|---|---|
| The memory is an entry behind. | The read waits in a list, and the goroutine that applies entries answers it between two of them. After 10 to 20 ms, or with more than four entries lacking, the stores get it. | The sketch had the read apply the entries itself. It would then also copy a table that must grow, which should take 0.1 to 0.2 s at the target's size. |
| The memory is an entry ahead. | The stores answer. | A later position is as right, but the other keys would have to wait for that choice. |
| How is a stale table found? | Reads joined the spot check, so `check_every_answer` compared each with a store at the same position. | |

The log's tests passed, with new ones through failovers, and so did an eighth of the simulated schedules of CI. A planted fault, which answered in the middle of an entry, was caught in three runs of three.

## The measurement

A model made one run of each build, in turn, on eight cores of a busy virtual Xeon. Both passed their audits.

    DOWN="sea sjc" STORES=1 PROFILE=profiles bench/measure --accounts 3000000 --pipeline --day 0 --writes 100000 --reads 400000 --duration 21s

| µs for a read, from 10 s of profile | by the stores | from memory |
|---|---|---|
| the leader: decoding, routing or answering, and sending | 0.18 | 0.39 |
| its store: receiving, and answering where the read arrives | 0.40 | 0.14 |
| **both** | **0.58** | **0.53** |

The leader's log went from 0.95 to 1.04 cores, its store from 0.81 to 0.69, and each gateway from 0.30 to 0.33. A read's median did not fall.

## Why it lost

- **The 2.75 µs is not the cost of reading an account.** It is the leader's store less a follower's. That includes the fetches for repeated ids and plain keys, finding what is due, and applying and reporting each entry alone. None of those went away.
- **The store's table is as quick as the log's.** Both are one hash and a batch of cache misses. That was not so when the sketch was measured.
- **The messages stay.** One read in twenty is a GET, so nearly every request still has keys for the stores, and the gateway gets one answer more.
- **It moves work to the one machine that cannot be added to.** A site can have more stores.
- **An audit would no longer read the stores,** so a wrong balance there would stay hidden for longer.

We did not measure 40 million accounts. It may pay where the accounts fit in the log's memory and not in the stores'. At the target they fit in both.

Index: speed, in the order of the work | answering balances from the leader's memory saved nothing, and was taken back
