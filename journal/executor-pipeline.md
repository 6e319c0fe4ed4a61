# Less work on the executor's goroutine

The stores now get postings [folded](folded-postings.md), and not expanded.

## The problem

All writes pass through one goroutine at the leader. With postings it took [about 3 µs for each](speed-with-postings.md#the-most-writes-a-second), so the cluster carried 283,000 to 342,000 a second.
The goals are 1.5 million with five sites and 3 million with one, which leave that goroutine 670 and 330 ns.

A payment's three records were byte strings. Each was hashed and searched in the entry's table and then in the batch's, decoded, encoded, copied into the entry's table, and later hashed and linked again into the overlay.

## The roofline

A payment must wait for three lines of the overlay's index, and for about seven lines that another core has written. At 13 to 29 ns for a batched miss, and less for lines that follow each other, that is about 100 ns.
A prototype that knows only a few commands on money, and has no streams, limits or scripts, took 38 ns to link, 70 to 121 to execute and 73 to encode, on the same shared cores as the runs below.
So about 200 ns is possible with the encoding on this goroutine, and 130 without. **We are at 480 to 630 ns, which is two and a half to three times the first.**

## What each step gained

`GOGC=800 go test ./internal/lognode/sequencer -run - -bench Transfers/warm -benchtime 1500x`, on four cores of a virtual EPYC whose other 28 were busy. One binary varied by a quarter from minute to minute.
Rows with three figures ran in turn with each other. The others ran at other moments.

| ns for a transfer | on the executor | on the goroutine that lists the batch | commit |
|---|---|---|---|
| before | 1,396; 1,189; 1,200 | 535; 463; 469 | 94474eaa |
| one table of byte strings for the entry and the overlay; fingerprints made beforehand | 907 to 1,033 | 457 to 493 | 8352c70b |
| tighter codecs, a cheaper index, prefetching in windows, replies encoded once | 1,002; 786; 910 | 532; 429; 481 | 5f01f3d0 |
| typed accounts and payments, found by their hashes alone | 756 to 765 | 609 to 637 | c4313916, without `payPlainly` |
| **and plain payments without a savepoint or a meter** (kept) | **632; 572; 628** | 642; 598; 636 | c4313916 |
| the same with the heap on huge pages (not kept) | 659; 542; 606 | 670; 541; 662 | a hook in the benchmark |

The listing grew because it now makes the keyed hash of each key. In a real log the resident tables made that hash anyway, and now take it from there.
At a calmer moment the kept design took 481 ns. A POST takes 584 to 607, so no more than a TRANSFER. A cold log takes 805 to 953, against 1,566.

## The design

- **One overlay.** The open entry is the end of the overlay's queue, so a write is made once. To undo a command is to take back the last versions. A batch's records are no longer refreshed: a read looks in the overlay first.
- **Typed values.** An account, or the id of a posted payment, is 88 bytes without a pointer, in segments that are used again. Its key is not kept, only the 96 bits of hash on which the resident tables already rely.
  Whoever wants its bytes, such as WATCH or a repeat, has them encoded then. Keys, holds and all records of format 6 stay byte strings in the same queue, so MULTI and Lua reach the same values.
- **Prepared batches.** The goroutine that reads a batch hashes its keys, makes its fingerprints, follows its holds, and notes which records each command needs. The executor checks every such hint before it uses it.
- **Plain payments.** A payment of one leg is known to succeed before it writes. It asks `money` the same questions and writes through the same `post` and `conclude`, but skips what only an undo needs. Any refusal is left to the general code.

## Wrong guesses

**We first thought that tight codecs would make typed values needless.** By counting instructions we expected 315 ns from the first two steps, and got 900. The profile was flat: no function had over 8%.
Copying keys, allocating chunks and keeping a list of changes cost more than the varints did, and only values without keys removed those.

**Composite literals were slow.** Four lines that built a struct and copied it took 15 to 20 ns each, probably because wide loads followed narrow stores. They now assign field by field.

**Huge pages for Go's heap gained nothing** that we could tell from the noise.

**Parking had a cost that no benchmark showed.** Each later part decoded the batch's recorded replies and encoded them again, which turned every packed receipt into ten strings, in the log too. Parts now splice bytes.

## The followers

Every log expands each entry for its stores and its memory. It decoded each block twice, hashed each account twice, and built five effects of 56 bytes for a payment, which it copied for each store.
It now makes one pass, and keeps the effects in the encoding in which they are sent. `go test ./internal/lognode/expanded -run - -bench Feed` takes 704 ns and 606 bytes for a transfer, in one run. The same work took 1,493 to 1,983 ns and 1,767 bytes before.

A busy log also collects its garbage only about once a second now, for up to 1 GiB more memory. After the first step, `GOGC=800` took the executor from 1,130 to 1,196 ns down to 907 to 1,033. With typed values that difference is lost in the noise, so what is left is the collector's own CPU.

## How it was checked

`TestAPreparationChangesNoReplyAndNoEntry` runs random commands, MULTIs and scripts through two executors, across the upgrade from format 6. One works as a leader does, and the other has nothing prepared and reads every entry back as bytes.
It also logs a checksum of all entries and effects. For 60 histories, those equalled the checksums of the engine at 94474eaa, once that kept an ended hold's deadline too.

## Ids that no filter covers

With random ids and 35 days of retention, the default filter has lost most ids, and each new one is probed at a store. Ids that rise with time were [proved new by their range](resident-tables.md#the-decisions) already.
Such a filter still cost a cache miss in each of up to 16 generations, at the leader and again at every log. It is now skipped for an id that it could not prove new, and a fetch no longer hashes its keys again.

The executor takes 589 to 686 ns for such a transfer (`Transfers/probed`). With real processes, at 200,000 writes a second on four shared cores:

    SETTING='log_memory = "4MiB"' bench/onesite bench/percommand --accounts 50000 --writes 200000 --reads 0 --then

| the second load, one run each | p99, ms | µs at the log | at the store |
|---|---|---|---|
| the filter has every id | 21.8 | 6.2 | 3.5 |
| it has lost ids | 37.5 | 6.0 | 4.9 |

So a probe costs one site's stores 1.4 µs. These stores had a few million ids. We did not measure stores whose ids outgrow their memory.

## Tables that grow

All 256 tables of accounts are equally full, so all were copied within a few entries, at every site at once. The same happened when the postings' numbers grew by a byte, and records no longer fitted their slots.
Now a table may be copied from 72% full, and must be from 80%. In between, all tables together copy 24 slots for each write. That costs up to a ninth more memory while the setting has room.

| `go test ./internal/lognode/resident -run - -bench Growth -benchtime 1x -accounts 30000000`: the slowest 20,000 writes, ms | growing | widening |
|---|---|---|
| before | 261 | 1,736 |
| in turns | 88 | 280 |
| and each spilled record pays for 40 more slots (kept) | 84 | 102 |

With 650 million accounts one table has 100 MB, and should take 100 to 200 ms to copy, while the leader reads the old one. We have not run that size, nor shown that the stall of 200 ms in a cluster is gone.

## Scripts and POST

The paying script was not limited by the executor. It is charged 3.6 KB, so it waited for the budget of large commands, which ends at 64 MiB a second. A byte of that charge takes the leader about as long as a byte of a transfer's, so a script of up to 8 KiB now counts as ordinary.
Lua also made a table `arg` for each run, which a chunk cannot see, and which was 40% of all that the run allocated.

| `bench/onesite go run ./bench/scripts`, on four shared cores, from the fifth second on | scripts a second |
|---|---|
| before | 14,100 to 15,600 |
| the ordinary budget | 47,400 to 51,500 |
| and no table `arg`, no hash table for a few names, and one search less for missing records | 53,000 to 57,900 |

The executor is then the limit, so scripts at that rate leave no room for other writes, and the budget slows them as soon as those are delayed.

In `bench/onesite bench/postcost`, the three servers spent 9.8, 9.3 and 10.3 µs on a POST, and 9.7, 8.7 and 8.1 on a TRANSFER. That is 11% more on average, and 26% in the worst pair, against a goal of 20.
Nearly all of the difference is at the gateway, which unpacks each receipt into ten strings.

## What a cluster gains, and the goals that are missed

    bench/measure --accounts 1000000 --pipeline --day 0 --reads 0 --warmup 3s --duration 4s --writes 1200000

The two commits ran in turn on one 32-core EPYC, with the script's waits for the cluster shortened. The older one was offered 450,000 writes a second, and the one site 1.4 million. Every audit passed.
The newer commit also has changes to the stores, the gateways and the timers, so the gain is not this entry's alone. The runs are short, and have a tenth of the goal's accounts.

| run by run | thousand writes a second | cores of the logs | of the stores | of the gateways |
|---|---|---|---|---|
| five sites, cca40dbf | 237; 322; 296 | 7.2; 7.1; 6.3 | 11.8; 10.0; 9.1 | 1.3; 1.5; 1.4 |
| five sites, 25316317 | 520; 510; 444 | 8.0; 8.1; 6.4 | 8.3; 8.1; 6.8 | 1.9; 2.0; 1.5 |
| one site with four stores, 25316317 | 534; 622; 529 | 3.1; 3.3; 3.2 | 2.2; 2.4; 2.2 | 1.8; 2.0; 1.9 |

**That is a third of the goal for five sites, and a fifth of that for one.** A write takes the servers 33 to 36 µs with five copies, and 12 to 14 with one, against a goal of 7 with three.

**We do not know what limited these runs, because they were not profiled.** With five sites, both commits wrote 600 to 900 MB/s to the one disk, so that may be a limit. With one site the rate swung between 375,000 and 700,000 from second to second, which suggests a budget or a window that backs off.

An earlier profile, at a2619509 with one site of eight stores and 10 million accounts, found the executor's goroutine busy for 4.4 of 5 s. We did not record that run's rate.

| the executor's time | share |
|---|---|
| holds, captures, releases and keys, which are a third of the writes | 26% |
| plain payments | 23% |
| finding which records a batch lacks, mostly for captures; cut since | 12% |
| prefetching | 10% |
| writing fetches to sockets; since left to another goroutine under load | 7% |
| making and proposing entries | 6% |

So the first thing to do is to profile those runs. On the executor, these are left:

- **Holds are still byte strings,** and a step of one costs about twice as much as a plain payment.
- **Postings and replies are still encoded on the executor,** which with the entry is about a third of a plain payment's time. An id's record names its block, whose end depends on the encoded size. Workers could encode if blocks ended by an estimate instead. We did not build that.
- **The one goroutine that applies entries to the resident tables** was half busy in that profile, so it will be the next limit.

Index: from a command to its reply | typed values, prepared batches and one overlay: what each gained, and how far the executor still is from its roofline
