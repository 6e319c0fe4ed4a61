# Answering a read where it arrives

## The problem

With [the new table](one-table.md), a read hardly ever missed, and still cost 3.9 µs. That was at 35% of a store's share of the peak, on a busy virtual Xeon.
A fetch had only 60 keys, and the leader's store got 1,900 a second. The table took about a tenth of what that store used beyond a follower. Most of the rest was paid for each fetch: waking a worker, and a view of Pebble, the files and the archives that the read never looked at.

## The design

The goroutine that receives a read answers it from the table and the buffer, in memory that it uses again. So does the applier, for a read that waited for its entry. If any key needs more, the whole read goes to the workers as before.

| danger | rule |
|---|---|
| A disk that hangs would stop a connection, or the applier. | A direct answer touches no file. |
| An overload would wait in the socket, where gateways get no turns and the store cannot report that it is full. | Nothing is answered directly while anything is queued, and direct answers get at most half of a goroutine's time. |
| One wide read would hold up the others. | It may have 2,048 keys and 256 KiB. |

In a small run, 98% of the gateway's reads were answered directly.

## Measurements

One run of `bench/store` had `09edd21d` beside a build with this change and some to the write path, with 7 million accounts, 26,000 writes and 105,000 reads a second, for 72 s on eight shared cores. It printed 2.84 µs a read before, and 2.66 after.
A fault in the sums of ids, since mended, cost the followers more than the leaders, and so made both figures too low. By the profiles without that, **a read went from 3.4 µs to 2.9.** The goal of 1.5 is not shown at this size.

| what the leader's store uses beyond a follower, afterwards | µs a read | grows with |
|---|---|---|
| the workers: refunds, repeated ids, and the leader's spot checks | 0.83 | writes |
| the table and the buffer | 0.37 | keys |
| encoding the answers, and sending them | 0.35 | mostly fetches |
| receiving and decoding | 0.46 | mostly frames |
| applying each entry alone, and reporting it | 0.40 | entries |
| the scheduler | 0.30 | wake-ups |
| finding what is due | 0.15 | time |

Half of that is paid for each message, and the full size has three times the reads for not many more messages.

## What we left

- **A refund's record is looked for in Pebble,** and is nearly always absent. That costs 0.16 µs a read here. The table could prove the absence only while all refunds of 35 days fit into it, which holds in a benchmark and not in use.
- **A report after each entry** costs 0.19 µs. The log's feed has only four messages under way, so at most every second report could go.
- **Hashing and decoding** are about 0.15 µs together.

Index: speed, in the order of the work | reads from memory need no worker and no view
