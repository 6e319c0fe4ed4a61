# References, parts, and statements with a start

**The problem.** Finding a payment by its order number meant reading the feed, which took 13.6 s for three million postings. A statement could not begin at a moment or be read oldest first, and ended silently at the oldest kept posting. A reader could not tell where a command's postings end.
None of this may slow a plain payment.

## A reference is one more account to the index

An entry of [the index of statements](index-of-statements.md) is a 64-bit hash and a posting's number. An account's hash is that of the key `a` + name, and a reference's is now that of `n` + reference. The log confirms each posting, as it already did for two accounts with one hash.

| option | verdict |
|---|---|
| The same runs, with another namespace in the hashed key | Chosen. Copies, digests, saved sums, repairs, backups and trimming needed no change. Only the two places that derive entries from postings did |
| A second dataset of the same kind, with its own record namespace | Our first plan. Each of those users would need a case for it, and a store would seal and merge twice. It would spare a statement about a third of each run, but a search reads one page of a run however large that is |
| A record for each reference, which lists its postings | The executor would read and write it for each payment, and a reference that many payments share would grow without bound |
| One entry for a command, and not for each posting | It saves an entry for each further leg, but FIND would need another search than STATEMENT |

Only the first was built. A reference lies once in a command's part of its block. The record of a posted payment points at that block, and a refund reads the block anyway, so inheriting costs no fetch. A hold's record has its own copy, since the hold may outlive its first posting.
A POST with a reference stays on the executor's short path.

## The number of parts is counted beforehand

A command's first posting must tell how many follow, because a store sends single postings in blocks of their own.

| option | verdict |
|---|---|
| Count them while decoding | Every reader would decode a command twice. Postings of format 8 would also gain pairs, and a posting's bytes must never change |
| Write the count once the command has ended | A block refers to earlier names by their offsets, so no byte can be inserted. Reserving room needs the same foresight as counting |
| Count them before the first is made | Chosen. It is one for each leg, one if the hold covers only a part of a leg, and one for a released rest. It takes one byte, and none for a single posting |

The naive ledger numbers the parts afterwards, so its test checks the count. The audit checks them too.

## AFTER is XRANGE's bound

The code that places the start of XRANGE now places AFTER, so the two give TRIMMED and FORKED alike. Three cases needed more:

- **A gap.** It has only expiries. A statement passes it if the account held nothing before it, which may take a look at a posting before the bound. Nothing tells which references the expired holds had. Stopping every FIND would refuse all older orders for 35 days after a recovery, so FIND stops only with AFTER, where it has promised to skip nothing.
- **Trimming between two pages of one reply.** The gateway used to return the postings so far. Newest first, those would pass for all since the moment, so the reply is now TRIMMED.
- **A local read.** A site that has not reached the cursor would call it FORKED. The gateway asks the leader instead.

A moment before the year 2000 was refused, as a likely time in seconds. That also refused `AFTER 0`, which is how a program says "from the start". Numbers below a million are now moments again.

## Totals come from the audit's replay

`export totals` replays the period, and so gets each account's closing balance, checked against its postings. A group's opening balance then follows from its closing balance and its movements. Two passes over the accounts would have cost twice as much, and checked nothing more. The sums lie in the job's records, since there may be as many groups as accounts. Two million postings took 35 s on two cores that also ran the cluster.

## Measurements

The machine's other cores were busy with other clusters throughout.

**A plain transfer,** in `676b9934` and `d3597520`. Instructions were counted under cachegrind, once each. Times are the least, the median and the worst of 10 or 12 alternating runs of the Go benchmarks, in ns.

| | instructions before | after | time before | after |
|---|---|---|---|---|
| parsing, at the gateway | 1,218 | 1,230 | 202; 207; 233 | 205; 216; 227 |
| the engine's general path | 17,486 | 17,635 | 4,450; 4,747; 5,541 | 4,091; 4,952; 5,367 |
| decoding and listing a batch | | | 915; 933; 1,022 | 908; 980; 1,059 |
| the sequencer's goroutine | | | 958; 1,022; 1,090 | 1,004; 1,041; 1,143 |
| a log's feed | 5,424 | 5,429 | 1,293; 1,444; 1,639 | 1,312; 1,450; 1,613 |
| that and the unfolding at two stores | 10,813 | 11,097 | | |
| the unfolding alone | | | 1,044; 1,120; 1,204 | 1,004; 1,131; 1,195 |

So the counts rose by 0.1 to 2.6%. The median times rose by 0.4 to 5%, within a spread of 10 to 25%. The bytes are the same. With a reference, a POST takes 1,187 ns on the sequencer's goroutine, against 1,120.

**A whole cluster** of five sites with one store each ran on eight cores, at a fifth of the peak. Every balance was right. The cores include the load generator and the links.

    STORES=1 bench/measure --accounts 500000 --pipeline --day 0 --writes 30000 --reads 120000 --duration 15s [--refs] [--limits]

| | before | after | `--refs` | `--refs --limits` |
|---|---|---|---|---|
| cores | 4.1; 4.4 | 4.2; 4.3 | 4.4; 4.5 | 4.6; 4.6 |
| MB/s written | 83; 81 | 83; 82 | 103; 103 | 132; 132 |

References of 32 bytes and limits together cost 7 to 10% more CPU, against a bound of 25%, but **60% more bytes.** The peak on 40 million accounts has not been run with them. A reference could be packed as an id is, but few real ones are hexadecimal.

**FIND against the history.** One client asked a demo with two sites on two cores, after `holdout bench --refs`. Each cell has the medians of three rounds of 1,000 requests, in ms. The history lay in the kernel's cache.

| postings | plain ACCOUNT | FIND | STATEMENT with COUNT 1 | 50 of the busy account, with AFTER and ASC | with BEFORE |
|---|---|---|---|---|---|
| 209,000 | 1.00; 0.96; 0.93 | 1.26; 1.21; 1.19 | 1.19; 1.12; 1.13 | 5.5; 5.3; 5.4 | 6.0; 5.7; 5.7 |
| 1,993,000 | 1.12; 1.10; 1.01 | 1.56; 1.48; 1.34 | 1.38; 1.37; 1.23 | 6.1; 6.1; 5.7 | 6.4; 6.3; 6.0 |

An earlier run without the control gave FIND 1.33 and 1.35, and then 1.88 and 1.62.
**So FIND has a statement's latency, and both grow a little:** by about 0.1 ms beyond the plain read. Both read one page of each run, and ten times the history has more runs. The index alone, with nearly every hash distinct, took 26 µs with 15 million entries and 86 µs with 150 million. From the disk it took 0.1 and 0.5 ms, and 0.2 and 12 ms at p90.

    go test ./internal/store/statements -run Measure -v -entries 150000000 -accounts 2000000000 -rate 200000

The policy keeps about 50 runs at the target's 35 days. A filter for each run would spare FIND all but one of those reads, for about 10 bits of memory an entry, which is 8 GB a store. It was not built.

## Wrong guesses

- We gave the naive ledger's requests a REF through the same dice as their other options. That changed every seeded history, and one rare outcome no longer occurred. The choice now takes no dice, so the histories are the old ones with references added.
- We expected the index to need a namespace as a parameter. It needed only a search for several numbers in rising order.

Index: commands and scripts | REF and FIND in the index of statements, parts counted beforehand, AFTER as XRANGE's bound, and what each costs
