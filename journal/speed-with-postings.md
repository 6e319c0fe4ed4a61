# The ledger and the new write path against release 1.1.0

## The problem

[Postings](postings-archive.md), [resident accounts with a filter of ids](resident-tables.md) and [parking](parking.md) were each measured against a build that lacked only that part.
Nobody had run their sum beside release 1.1.0. We expected the last two to pay for the postings and more. They do not: the sum is slower at the peak, takes more CPU at every load that it carries, and carries fewer writes.

[A later comparison](results.md#against-release-110) has the command. These runs compared `5d72934` with `c838462d`, which is called "now" below; [the last section](#what-came-of-the-guesses) has what changed afterwards. Every audit passed. This entry has the details, and what is known of each miss.
No profile was taken in these runs, so it says which causes are measured and which are guesses.

| cores, run by run | five logs | ten stores | three gateways |
|---|---|---|---|
| the peak: 1.1.0 | 5.0, 4.8, 5.2 | 7.7, 6.1, 7.0 | 3.6, 3.4, 3.8 |
| now | 5.3, 5.3, 5.5 | 8.5, 8.4, 8.6 | 3.6, 3.6, 3.6 |
| a hundredth: 1.1.0 | 4.4, 4.2, 4.1 | 2.2, 2.0, 2.0 | 1.9, 1.8, 1.8 |
| now | 4.3, 4.2, 4.2 | 3.3, 3.3, 2.6 | 1.9, 1.8, 1.8 |
| 700,000 writes offered: 1.1.0 | 5.2, 4.2, 4.2 | 15.2, 13.6, 13.4 | 1.5, 1.5, 1.5 |
| now | 6.4, 6.4, 6.4 | 11.7, 10.7, 10.0 | 1.3, 1.3, 1.3 |

## The tail at the peak

A write's p99 was 126, 127 and 149 ms over the floor, where 1.1.0 had 33, 17 and 21 on the same machine. The goal is 10. The host was calm in all three of the slow runs, so it is no excuse. **We have not proved the cause.**

Reads were late too, by about 50 ms at the p99, while their median stayed at 6 to 7. At nyc they were late by about 20 ms less, and there the way to the leader is 18 ms shorter than the floor. So the delay is probably at the leader's site, and not in confirming the leader.
In two runs the writes' median rose to 30 ms, so it was not one short stall.

Our first guess was the old ids. One payment in a hundred repeats one, from the tenth second on, and a pipeline waits behind each while a store answers. The earlier runs of 10 s, with a p99 of 31 to 39, had hardly any.
So we ran the present code once more, on another machine of the same kind, and took away the commands that need a store:

    PROGRESS=1 bench/measure --accounts 10000000 --pipeline --day 0 --writes 150000 --reads 600000 --duration 20s \
      --then --repeats 0 --duration 12s --then --plain-keys 0

| ms over the floor, one run | a write's p50 | its p99 | a read's p99 | the stores' cores |
|---|---|---|---|---|
| the same load as before | 11 | 35 | 24 | 9.2 |
| without old ids | 13 | 55 | 46 | 9.4 |
| and without plain keys | 10 | 23 | 19 | 7.8 |

**The long tail did not come back, and the guess was not borne out.** Nothing changed at the tenth second, and the load without old ids was the worst of the three. Its slow seconds were scattered, and reads were slow in the same ones.
The last load was the best, but it also came last, so it does not convict the plain keys. On 200,000 accounts, with no plain keys, the p99 is 24 to 27 on a calm host (see below).

These suspects were left:

- **The disk.** The stores write 350 MB/s, against 155 in 1.1.0, and share one disk with the logs' syncs. A disk that differs between the machines would explain why the tail does. It would not by itself explain the late reads.
- **Background work at the stores.** The peak follows the opening of 10 million accounts at once, and the first scrub begins a minute after the start, at about the same time.
- **The growth of the resident tables,** which is also suspected of [a stall with 16 stores](resident-tables.md#what-a-cluster-gains).

We then ran the first load ten times on a third machine, at `5f09346a`, with three builds in turn. They differed only in one default setting. Every audit passed, and the host was calm.

| a write's p99 over the floor, ms, run by run | |
|---|---|
| the defaults | 126; 46; 110; 137 |
| no scrub | 53; 37; 39 |
| no memory at the logs | 42; 73; 144 |

**The logs' memory is not the cause, and the scrub is now the best suspect.** In each of the four runs over 100, the p99 stayed near its usual level for 16 to 19 s, and rose in the last three to six seconds.
The first scrub begins at about that time, and now has postings and their index to read too. No run without it had that tail, but three runs do not prove the cause.
Even without the scrub the p99 is about twice that of 1.1.0, and the stores still write 360 to 370 MB/s.

[A longer run](scrub-at-size.md#the-tail-at-the-peak) has since cleared the scrub: the tail came at the same time without it.

## The most writes a second

The cluster carried 283,000, 333,000 and 342,000, against 336,000 (on a busy host), 413,000 and 419,000. That is 16 to 19% less in each pair, and under a quarter of the goal of 1.5 million.
The servers used only 18 to 19 of the 32 cores. Earlier profiles put the limit in the leader's one executing goroutine, at [about 3 µs a write with postings](resident-tables.md#wrong-guesses-and-what-is-left), which agrees with this rate.
Resident accounts took away that goroutine's fetches, but it still decodes and encodes every record, and now makes the postings too. The typed pipeline that was to move this work to other cores has not been built.

One thing does not fit so well. Both versions wrote 755 to 835 MB/s to the one disk in these runs, so we cannot rule out that the disk is a limit as well.

## CPU

At the peak the servers take 17.3 to 17.7 cores, against 14.3 to 16.3 and a goal of 6. Most of the rise is in the stores, which [spend 1.1 to 1.6 µs more on a write](postings-archive.md#at-the-peak) at each of five sites, or about one core in all.
The logs take a little more, since all five now apply each entry to their tables.

At a hundredth of the peak they take 8.6 to 9.5, against 7.9 to 8.5 and a goal of 2. The logs and gateways are unchanged: theirs is [the cost of messages and timers](cpu.md#low-load), which none of these changes touched.
The whole rise is in the stores, which wrote 29 to 36 MB/s where 1.1.0 wrote 5 to 6. This load followed the peak on the same cluster, so some of that may be merges that the peak left behind. We did not separate those from the cost of sealing two more archives.

## Readers and statements

[The feed's page](earlier-measurements.md#at-the-peak) has the command and the present figures. `377f187b` ran alternately with `c838462d`. Between them, the feed got budgets of its own and a prepared reply, the search of a hot account's buffer was shortened,
and the filter's pages came to be made a few at a time. We left out the script's last pause, which matters only to the figure for the disk. That was 150 to 151 bytes a payment even so.

| run by run | `377f187b` | `c838462d` |
|---|---|---|
| seconds that the CPUs waited for their host | 19; 6; **164** | 8; 10; **167** |
| the slowest of three readers, thousand postings a second | 227; 339; 152 | 426; 585; 256 |
| a write's p99 over the floor, ms: alone | 83; 29; 32 | 24; 27; 56 |
| beside the readers | 66; 34; 48 | 35; 38; 47 |
| beside statements | 32; 35; 90 | 24; 27; 56 |
| beside cold statements, while the ids pass 7.3 million | 39; 69; 128 | 32; 33; 45 |
| a statement's p99 above that of BALANCE, ms: ordinary | 8; 8; 10 | 2; 4; 10 |
| the hot account's newest | 4; 3; 8 | 1; 2; 3 |
| the hot account's before a time | 22; 24; 29 | 2; 4; 9 |
| cold: ordinary | 19; 16; 32 | 9; 12; 16 |
| the hot account's newest | 14; 6; 16 | 3; 3; 6 |
| the hot account's before a time | 35; 38; 63 | 16; 16; 28 |

- **The readers are 1.7 to 1.9 times as fast, and still miss 750,000.** One reader of an idle cluster passes that rate. Here they share the cores with the peak, their budgets give way to payments, and their rate halved when the host was busy. We did not measure which of the first two holds them back.
- **They add 12 ms to a payment's p99 on a calm host, against a goal of 2.** A follower's stores spent no more on a write meanwhile. The readers' pages come from the leader's stores, and are rendered by the gateways that also carry the payments. Those, and the shared cores, are the suspects.
- **Statements from the kernel's cache are now at the goal** of the floor + 15 ms on a calm host, within half a millisecond. BALANCE itself takes 11 to 13 of those 15.
- **Cold statements miss it by up to 14 ms on a calm host.** An ordinary one reads up to 50 blocks from a disk that five sites are writing to. One before a time takes four steps, where the newest page takes two.
- **The stall at 7.3 million ids did not show.** The old code's p99 rose in that phase in two runs of three, by 34 and 38 ms, and the new code's by 8 at most. The old stall was milder here than when we first saw it, so this is only fair evidence.

## Not measured

These runs did not cover an idle cluster, one site, many stores, three copies, failovers, TLS or ordinary clients. Nor did they time POST against TRANSFER, or how far a reader at the end of the feed is behind at the peak.

## What came of the guesses

The same comparison at `55d74c43` no longer shows the slowdown. The cluster carried 401,000, 446,000 and 446,000 writes a second, against 310,000 (on a busy host), 422,000 and 410,000.
A write's p99 at the peak was 69, 15 and 18 ms over the floor, against 147 (on that host), 18 and 22. Many changes lie between the two comparisons, so these runs do not say what each gained.

| guess | what came of it |
|---|---|
| The scrub causes the tail. | Wrong: the tail [came without it](scrub-at-size.md#the-tail-at-the-peak). [The spill of the ids](write-ceiling.md) does not cause it alone either. The run with 69 ms suggests that it is not cured. |
| The stores write too much. | They did. [A table in front of Pebble and a paused redo log](store-write-path.md) halved it, from 350 MB/s to 168. We have not shown that the disk caused the tail. |
| The executor limits the rate. | Right. [Its work was halved](executor-pipeline.md), and it [is still the first limit](write-ceiling.md). |
| The resident tables stall as they grow. | They did [in a benchmark](executor-pipeline.md#tables-that-grow), and now grow in turns. But the tail had also come without them. |
| Messages and timers take the CPU at low load. | Right. [Fewer wake-ups](wake-ups.md) took it from about 9 cores to under 5, for 1 ms more on a write. |

The goals of 10 ms, 6 and 2 cores, and 1.5 million writes a second are all still missed. [Another entry](regrowth.md) has the tail while sites are copied.

Index: speed, in the order of the work | postings, resident accounts and parking together against release 1.1.0: at first a fifth fewer writes and a longer tail, and what came of each guess at the cause
