# Where the leader's time goes, and a write's median

## The problem

At the peak, [the executor ran a sixth longer](where-writes-wait.md#after-the-stores-other-changes) than before cards, limits, the windows and folded postings, and waited for records for 35 s of 120 instead of 25. A write's median was 12 ms over the floor.
A model made all the runs here. The small ones were on a virtual Xeon whose other cores were busy, and the large ones on an otherwise idle virtual EPYC (Zen 3) with 32 cores. Every load passed its audit.

## A plain transfer pays 3% of the executor

`GOGC=800 go test ./internal/lognode/sequencer -run - -bench Transfers/warm -benchtime 600x` ran six times for each build, in turn, on the Xeon.

| ns for a transfer | the executor | decoding and listing |
|---|---|---|
| release 1.3.0 | 1,026 to 1,106, median 1,071 | 1,105 to 1,150 |
| with cards and limits (`1b9e77a0`) | 1,075 to 1,106, median 1,103 | 1,105 to 1,145 |
| and with references | 1,072 to 1,111, median 1,106 | 1,098 to 1,153 |

That is about 1% of the leader. An entry of the usual mix has 79.3 bytes for a write in format 9, and 78.4 in format 8. So neither explains a sixth.

## The cause was a LOOKUP that needed two stores in turn

The load looks up each hold that it has let expire, on the connection that pays. That is under 2% of the writes, and so about two commands of each batch.
Since [cards](card-holds.md), an ended hold may have a second record, whose key only the first one tells. Each such LOOKUP thus waited for two fetches. Most batches passed the 1 ms after which they run in parts, and each part costs a record, a message and a second look at the commands.

| how to spare the second fetch | verdict |
|---|---|
| Keep those records in the log's tables | They live for 35 days, and would push out the open holds. |
| Add their keys to the filter of ids | The stores would have to list them for a log that loads, and with random ids the filter has usually lost some. |
| Let the store send the record along | It is in another partition. |
| **Go by the hold's number** | Chosen. The key is the number of the hold's first posting, so a log has seen every write of it for each hold that began after the log did. It keeps the highest such number in each of 65,536 buckets, and a higher one has no record. Nothing is loaded or evicted. |

An older hold, or one whose bucket has a later one, is fetched as before. A late POST gains the same.

## Each part of the median

A temporary patch timed each stage for each command. Three sites took 100,000 writes and 200,000 reads a second, on eight cores of the Xeon and its disk. Each cell is the range of the medians in four spells of 5 s, from two runs that alternated.

| ms | before | now |
|---|---|---|
| half of the time between a gateway's rounds | 2.3 | 2.3 |
| the round | 0.5 to 0.6 | 0.5 to 0.6 |
| listing the batch, and the leader's inbox | 0.3 | 0.3 to 0.4 |
| **waiting for records, and for the executor** | 0.4 to 0.9 | 0.3 to 0.4 |
| the same, as a mean | 1.6 to 4.1 | 0.9 to 2.4 |
| running the batch | 0.2 to 0.3 | 0.2 to 0.3 |
| **the entry's gathering** | 0.8 to 1.1 | 0.6 to 1.1 |
| replication and a sync, over the round trip | 1.2 to 3.2 | 1.1 to 5.3 |
| **from the release to the replies** | 0.1 to 0.3 | 0.1 to 0.3 |
| delivering them | 0.1 | 0.1 |
| fetches a second | 296 to 749 | 149 to 468 |

These come to 6 or 7 ms of a median of 9 to 12. The rest is the load generator, which sends 1% of its requests 3 ms late, the simulated links, and the skew of each stage.

Two rules changed, beside the one above.

- **A batch is split when its entry leaves,** and not after 1 ms. A part that ran while the entry was gathering gained nothing, and commands that were ready when it left waited 2 ms for the next.
- **Replies leave before the executor's next step,** and not after it. The table cannot tell that from noise.

Five sites ran the peak for 22 s on 10 million accounts, with **all files in memory**. One build could switch the three changes off together, and alternated. We did not measure them apart at this size.

| run by run | without | with |
|---|---|---|
| a write's median over the floor at nyc, ms | 11.0; 10.1; 10.6 | 9.6; 9.2 |
| its p99 | 20.7; 19.2; 20.0 | 17.8; 17.6 |
| the executor's seconds: running | 13.5; 12.6; 13.2 | 11.4; 10.6 |
| records | 6.0; 6.3; 6.4 | 5.0; 5.0 |
| the leader's cores | 2.0; 1.8; 1.8 | 1.8; 1.7 |

A third run with the changes was on the disk, and had 11.3 s of running. So the sixth is won back.

**The two gaps stay.** Halving the gateways' costs [1.6 cores for 1.7 ms](where-the-cores-go.md#the-result). We estimate 1.3 ms of CPU for each entry, over all sites, so the leader's gap trades at about the same rate.
The peak has a goal for cores as well, which a shorter gap would miss by more.

## Decoding

Each stage of the usual mix ran alone on one core of the Xeon, beside the build before it. The figures are ns for a write, in the quickest quarter of the entries.

| | before | now | what changed |
|---|---|---|---|
| decoding a batch | 350 | 221 | A command is checked and opened in one pass, in place. |
| expanding an entry, at every log | 832 | 739 | A Reader moves an offset instead of a slice, and three loops keep their lists in local variables. |
| unfolding it, at a site's two stores | 936 | 838 | The same. |

The first version of one loop took two lists to be equally long, which they are not in format 8. The golden folders caught that.

## What did not pay

| | the executor, or the stage | why it was left |
|---|---|---|
| Reading a varint eight bytes at once | expanding took 826 ns against 761 | Most numbers are short. |
| Profile-guided optimization | 1,415 and 1,423 against 1,468 and 1,473; only decoding gained more | As [before](write-ceiling.md#the-executor). |
| The overlay on huge pages | 1,207 against 1,326, and 1,535 against 1,608 | About 5%, once the other stages' drift is taken out. It needs a system call in a package that has none. |
| The whole heap on huge pages | 1,156 against 1,357, and 1,346 against 1,414 | The same 5%, and some machines take 2.7 ms to make a MiB of such pages. |
| [Reads from the leader's memory](reads-from-memory.md) | | It saved nothing. |

## The gates, which are all missed

Release 1.3.0 and `f9ab65de` ran alternately on the EPYC, with **all files in memory**. The loads were shorter than the gates ask. The machine's CPUs waited 32 to 285 s for their host in the release's runs, and 3 to 5 s in the others, so the release looks worse than it is.

    TMPDIR=/dev/shm bench/measure --pipeline --day 0 --accounts 10000000 --writes 150000 --reads 600000 --duration 15s \
      --then --writes 900000 --reads 0 --duration 20s --give-up 1s

| | gate | release 1.3.0 | now |
|---|---|---|---|
| a write's p99 at the peak, ms over the floor | 12 | 71.5; 35.7; 25.4 | **18.8; 19.6; 19.0** |
| the servers' cores then | | 14.1; 13.6; 13.2 | 10.2; 10.0; 10.1 |
| most writes a second, thousands | 800 | 324; 387; 317 | **483; 464; 381** |

Two gates have one run each, and none of the release. On the disk an earlier build carried **398,000** writes a second, against 500,000. Three sites at 300,000 plain transfers a second took 7.4 cores, or **25 µs** each, against 14.

In two saturated runs of each build, the lead moved because the leader's copy "has a hole". In our third, the executor waited 2.5 s for the stores. We did not find the cause of either.

## What stands in the way

The executor is still the limit, at about 1.8 µs for a write of the usual mix, where its roofline is 0.2. This is its profile when one site of the Xeon was saturated, at 390,000 writes a second.

| | share |
|---|---|
| holds, captures, releases, LOOKUPs and SETs, which are two fifths of the commands | 35% |
| plain payments | 26% |
| prefetching | 12% |
| checking that a batch has its records, with some of that prefetching | 11% |
| sealing and proposing | 6% |
| within the first two: the overlay's index and versions; encoding postings | about 16%; 9% |

No function has 5%. We listed the small steps that are left: decoding accounts and packing ids where the batch is listed, one search of the overlay for a read and its write, and huge pages. Each is worth 3 to 5%, and none was built.
Twice the rate needs typed holds and a second goroutine for the overlay's index or for the postings, as [the earlier search](write-ceiling.md#the-executor) found. The leader also allocates 1.9 KB for each write, of which its expansion and the batch's table are the largest parts.

Index: speed, in the order of the work | why the executor ran longer with cards, each part of a write's median, and what limits the executor
