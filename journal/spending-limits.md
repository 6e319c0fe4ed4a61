# Limits and their sums lie in the account's record

## The problem

A daily limit that was written in Lua was passed by a plain HOLD, and stayed spent after that hold had expired. Only the engine sees every debit and every expiry.
The last features of the ledger had taken all the speed that a redesign had saved, so a payment without limits had to cost nothing more, and one with them had to fetch nothing more.

## Decisions

- **The sums are in the record, and in each posting's side.** A log derives an account's record from its posting alone. A record of their own would have been a further key for every payment.
- **Nothing happens at midnight.** The record says which day its sums belong to, and whoever reads them compares that with the clock. A sweep would have written 40 million accounts at once.
- **The day before counts as the same day, and any other begins anew.** If a day could only advance, a clock that was a year ahead for one payment would use up that account's allowance for a year. If any change began a new day, two leaders a second apart at midnight would grant two allowances.
- **A hold remembers the day on which it was counted.** Otherwise yesterday's hold, released today, would make room today. The log does not carry that day, since the hold's posting has it.
- **A limit is stored as its amount plus one,** so zero is none and no flags are needed. Three limits, two sums, the zone and the day then take 23 bytes, and one byte of flags says that they follow.
- **The overlay keeps limits beside its versions.** A version has 88 bytes, and 48 more in each would have been paid by every payment. A segment gets the second array when its first account with limits comes.

## A log's memory did not fit at first

The longest usual record with limits has 46 bytes, so its slot has 64. The default `log_memory` gives accounts 3 GiB, which is 40.3 million such slots at the 80% at which a table grew or evicted. That leaves nothing for partitions that are larger than the mean.
A table also widened its slots only if it had room for as many wider ones. By our arithmetic, 40 million accounts that were given limits later would have stopped at 48 bytes a slot.

A table now gives up free slots for width, and fills to 86% when it cannot grow. `BenchmarkLimits` then showed a third fault. Accounts that were opened with limits filled their whole share at 56 bytes a slot. When their sums grew, no record had room to spill, and only spills made a table widen. **All 40 million became unknown.** Records that are dropped now count too.

| 40 million accounts, 4 GiB | accounts that the log does not know | bytes for each |
|---|---|---|
| opened with limits | 0 | 80.5 |
| given limits later | 0 | 78.6 |

## What a payment costs

These are 24 alternating runs of each Go benchmark, on three cores of a machine whose other cores were overloaded. Each cell has the least, the median and the worst, in ns a transfer.

| | before | after | with limits on both accounts |
|---|---|---|---|
| the sequencer's goroutine | 552; 612; 835 | 558; 653; 796 | 830; 922; 1,183 |
| decoding and listing a batch | 610; 646; 709 | 626; 657; 797 | 649; 675; 859 |
| a log's feed | 663; 767; 1,428 | 681; 797; 2,186 | |
| unfolding at a site's stores | 485; 511; 762 | 478; 508; 1,002 | |

A plain transfer writes the same bytes as before, in the log and in its records.

A whole cluster of five sites with one store each ran on eight cores, at 40,000 transfers a second on 500,000 accounts for 15 s, three times each in turn. Every balance was right.

| | before | after | with `--limits` |
|---|---|---|---|
| cores of all processes, to a tenth | 4.2; 4.2; 4.2 | 4.3; 4.2; 4.3 | 4.4; 4.6; 4.5 |
| MB/s that they wrote | 93; 93; 94 | 93; 94; 92 | 133; 133; 132 |

So limits cost 5 to 10% more CPU there, but **43% more bytes,** since both sides of each posting carry them, in the log and in the archive. The peak on 40 million accounts with limits has not been run.
