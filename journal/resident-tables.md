# Accounts, holds and a filter of ids in every log

## The problem

A transfer needs three records: its id and two accounts. The leader had only those of the last moments, and asked its stores for the rest.
So each batch waited for the slowest store of the site, and the leader's stores spent 1.9 µs on each write just to answer. Nearly all of those answers
were either a balance that the log itself had written earlier, or the word that a new id is new.

[A log's memory](../docs/log-memory.md) describes what was built. This entry has the reasons.

## The decisions

**The tables hold released state only, under the overlay.** The prototype had the leader change its tables as it executed, with before-images to unwind when it lost the lead.
That saves a lookup in the overlay, but an undo that is wrong once makes money, and it runs only at failovers. We made the cache one more store instead: it is given released entries,
and answers as of a position. The sequencer's invariant already covered such an answer, so the sequencer changed by five lines, and leader and followers run the same code.
The price is that the leader applies its own entries a second time, on another goroutine.

**Records are opaque bytes, and keys are 96 bits of hash.** Typed slots would have been 32 bytes for certain, but they would tie the table to a record that is still gaining fields.
A slot has 19 bytes for the record, and a table widens its slots by 8 once more than one record in 256 does not fit. The few others spill into a map. We first meant to fetch those,
until we saw that the longest records have the largest balances, and so are the busiest accounts. The 96 bits are the SipHash that places the key, and 32 bits of the hash that the batch's table has anyway.

**A table for each partition.** It can then be complete or not, be forgotten when its copies are disputed, and grow in a pause of a 256th of the length. A table is copied while readers use the old one.

**The log wins over a page by a list of changed keys.** "Insert what is absent" is wrong for a hold that was settled, or an account that was evicted, between the store's position and the log's.
Tombstones would cost memory for as long as the load takes. A list of the keys that the log wrote while one page was under way is small, and makes the rest of the page exact.
That gave the scrub for nothing: the same scan, run again, compares where it used to insert.

**The filter goes by each id's own time.** A generation remembers when its last id is forgotten, and is dropped when the log's horizon has passed that. No setting enters, so a raised `id_retention` needs no special case.
Open holds are not in the filter at all. The plan was to add them to each new generation; requiring a complete table of holds is simpler.

**One filter, and not one for each partition.** With 256 filters, an overflow could give up some partitions and keep others. But those would have to be loaded again, and a deep pipeline waits for a store if any partition does.
One filter drops its oldest generation, notes until when it is blind, and recovers without a load.

**Generations grow eightfold from 32 KiB to a sixteenth of the budget.** The prototype's five equal generations lie side by side, and so cost one walk of the page tables. But they take the whole budget from the first id on, in every demo and test.

**Ids are loaded in one pass over the archive's blocks.** We first meant to use the walk that backups use. Partitions share blocks, so 128 such walks would have read each block dozens of times. A local file was not built:
it would be a second thing to keep in step with eras and old disks, and the stores have the same data.

**A ceiling for ids that rise.** `id_retention` became 35 days while this was built. At 2.5 bytes an id, the default memory then lasts for an average of only about 100 payments a second.
So the filter also remembers the greatest id of what it has lost, in 256 classes, and an id above that needs only the generations that are left. Classes went by length and the first two bytes at first.
Serial numbers then spread over 90 classes, and one of them met a foreign id in the first test.

**A mismatch discards the memory and starts a scrub.** Stopping the log would be safer if the memory is wrong. But a store may be the wrong side, and then one bad store would stop its site's log, again at each start.

## What a lookup costs

`go test ./internal/lognode/resident -run xx -bench . -benchtime 2000000x -ids 20000000`: nanoseconds for one transfer between random accounts, of 10 million, on a shared EPYC. Single runs, which vary by about a fifth.
A lookup makes three hashes and touches about seven lines that are in no cache. At 20 ns for a hash and 13 to 23 for a batched miss, the roofline is 150 to 220 ns.

| step | look up | apply | commit |
|---|---|---|---|
| the first version | 624 | 398 | 1df9dd4a |
| gather the addresses, then load them in a loop that does nothing else | 432 | 397 | 56454c6b |
| huge pages | 367 | 298 | 09b6c681 |
| take the hashes from the feeds' decoding | 360 | 260 | 45193768 |
| a lock that readers share (one reader here) | 345 | 276 | f53a39c6 |

The first version asked for huge pages and got none, because each table of 1.6 MB had a mapping of its own. Rounding up to whole pages costs memory while there is room: 54 bytes an account at 10 million, against 43.
Its loads were also interleaved with the work of finding the table, so that the processor could look only a few misses ahead.

## What a cluster gains

`bench/measure --accounts 10000000 --pipeline --day 0 --connections 36 --writes 150000 --reads 600000 --duration 10s --then --writes 1200000 --reads 0`, with five sites of two stores on one 32-core EPYC.
Both sides are d35c40a8, which has postings and parking, and none of the tuning above. They ran in turn, three times each. Every balance was audited.

| | `log_memory = "0B"` | 1 GiB |
|---|---|---|
| the peak: a write's p99 over the floor, ms | 148, 39, 38 | 33, 39, 31 |
| its p50 over the floor | 40, 18, 18 | 14, 16, 13 |
| cores: all logs | 4.9, 5.2, 5.2 | 5.8, 5.8, 5.9 |
| cores: all stores | 9.9, 7.8, 8.4 | 7.6, 7.8, 7.3 |
| most writes a second, in thousands | 249, 257, 248 | 275, 275, 280 |
| then, µs for a write: the leader | 9.2, 8.6, 8.5 | 10.2, 10.2, 10.0 |
| the busiest store, in cores | 2.2, 2.0, 1.9 | 1.5, 1.6, 1.6 |

Each step alone, with 16 stores a site, at 3932c44b. "Tables" is a build whose `knowsIDs` is false. The runs were short, and the host was busy with other guests.
`STORES=16 bench/measure --accounts 2000000 --pipeline --day 0 --connections 36 --writes 30000 --reads 120000 --duration 6s --then --writes 400000 --reads 0 --duration 5s`

| | nothing in memory | tables | tables and filter |
|---|---|---|---|
| at 30,000 writes a second: p50 over the floor, ms | 26, 27, 28 | 22, 26, 27 | 24, 23, 25 |
| p99 over the floor | 58, 61, 72 | **195, 153**, 60 | **135, 131**, 63 |
| the leader's cores | 2.2, 2.3, 2.2 | 2.3, 2.1, 2.1 | 1.8, 1.9, 1.8 |
| most writes a second, in thousands | cut off by a time limit, 173, 186 | 202, 195, 189 | 210, 217, 217 |
| then, µs for a write: the leader | 13.3, 12.4 | 12.4, 13.3, 13.7 | 12.9, 12.0, 12.0 |
| all stores | 72, 68 | 70, 74, 75 | 62, 61, 62 |

**The tail got worse in four runs of six, and we do not know why for certain.** Each of those answered more than was offered, so a stall of some 200 ms came around the start of the measurement.
This machine takes 2.7 ms to make a MiB of huge pages, and all partitions outgrow their tables at about the same time. The first payments may lengthen the accounts' records, and so widen every table at once.
The same cause was suspected for a stall at 7.3 million ids, where each log made a generation of 128 MiB. Since 3932c44b those pages are made little by little; [three later runs](speed-with-postings.md#readers-and-statements) showed no stall there.
A cache that is behind should delay no payment, so either the kernel stalls the whole process meanwhile, or that belief is wrong. The next thing to try is to pace the copying of tables in the same way.

## Wrong guesses, and what is left

**We expected 0.7 to 0.9 million writes a second, and got a tenth more than before.** The estimate took the fetches for the leader's limit. With postings, the one goroutine spends 3 µs on a write,
and 1.9 of those in `Executor.Run`, which finds, decodes and encodes byte strings whether they came from a store or from memory. That is the bottleneck now, and only typed operations on workers will move it.
The cluster is still slower than 5d72934, which carried 404,000 to 421,000 a second on 2 million accounts and kept no postings. [A later comparison](speed-with-postings.md) ran the two side by side.

**In all, it saves no CPU with two stores.** One site's stores are spared their answers, but five logs now apply each entry. What it should buy is that a payment does not depend on any store's pauses; no run here paused a store.

**The filter's line was first chosen by the top of the hash,** which is the partition. Ids from the log spread evenly, so only the test's two partitions showed it. In a real load from one store after another, each generation would have been overfull in a few places.

Not built: a check of every id and balance by the stores themselves, which would give five sites the cost that one was spared. The spot check takes about one answer in 200 at the peak.
Instead, each log tries every new id in its own filter as it applies it, and asks a store about the one in a thousand that seems old. That covers every id that some log's filter still has. Balances have only the sample and the scrub.
Nor does the choice of a leader prefer a warm site. A site is given the lead no sooner than ten seconds after it has caught up, which is enough for a small cluster only.

Index: from a command to its reply | accounts, holds and a filter of ids in every log: why they hold only released state, and why they gained a tenth and not threefold
