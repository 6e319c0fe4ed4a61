# Returns and a power cut on separate machines, with ten times more data than memory

## The question
With eight stores a site, as the target has, and each store's data at ten times its memory, how long do a returning site and an empty site take at the peak? Does a power cut of every machine lose anything with the new store?

One machine cannot answer this. Its page cache holds all that its disk has room for, and it cannot lose its power.

## The answers
| | goal | measured, once |
|---|---|---|
| an empty site, at the peak | 150 MB/s a store | **about 85 MB/s on two cores.** It voted after 298 s. No write waited 2 s, but reads waited up to 8 s |
| a site that missed 80 million writes | | half of its stores served after 40 s, seven of eight after 48 s, and **the last after 125 s**. The load then was an audit's reads, and not the peak |
| a leader that has just started | it carries the peak, or is warm in five minutes | **Neither.** It carried 80,000 to 115,000 writes a second, was warm after 550 s, and writes fell 112 s behind |
| two power cuts of all logs and stores, at the peak | nothing is lost | **Nothing was lost,** and all balances were right. A leader was back 2 s after each restart |
| the same: back on time | 15 s | **No.** After the first, writes were still 13 s behind when the second came 40 s later. After the second it took about 26 s |

## The setup
A model ran three sites on 30 virtual machines, with TLS and the demo's round trips between the sites. A site had a log on 6 cores with `log_memory` at 10 GiB and `log_size` at 1 GiB, and eight stores on 2 cores each with `store_memory` at 1 GiB. Three gateways had 6 cores each, and their clients pipelined.
The build was `676b9934` with the first two of the changes to copies: chunks are ingested side by side, and a return does less work twice. It had none of the later changes to the log's warming or to the windows.

    prefill plan -accounts 40000000 -payments 900000000
    holdout-lab trial record a a-1.json --share 1/3 --from nyc --cluster cluster.toml \
        --accounts 40000000 --writes 150000 --reads 600000 --pipeline --day 0 --duration 720s

A store held 14 to 16 GB. Unused huge pages left it 1.5 GB, the page cache included, though its host may have cached more. The trial opened its own accounts, so there were 80 million, which is more than the stores' tables held.
The empty site's load was the same on 4 million further accounts. The power cuts had a new cluster with only those, since the disks that could lose their power had 8 GiB. The witnesses kept theirs.

**The first two audits are incomplete.** They look up every id, which took over ten minutes from these disks, and we ended them at 44% and 32%. So those two trials have no verdict. `prefill check` got 4,800 right answers about the past afterwards.

## What the time went to
- **The cold leader.** It had all accounts after 20 s, but loaded only 1.9 million ids a second, and the half that it had loaded saved nothing. So each new id went to a store, whose filter had 0.55 bytes an id, and on to the disk. No machine was full: the executor ran for two thirds, and the stores took 1.2 of their 2 cores. A store has as many workers for fetches as cores, and each waits for the disk, which is the likely limit. Warm, the same cluster worked off its backlog at 330,000 writes a second.
- **The empty site.** The receivers took 1.7 of their 2 cores, of which the tunnels had 0.4. A fifth of a receiver's own time went to merging the index of ids. A store was sent 19 GB for 16 on disk. Half served after 228 s, seven of eight after 238 s, and the store of the busiest merchant after 293 s, having been sent 25 GB.
- **The return by difference.** Each store first read its own disk, at 500 to 600 MB/s for 25 s, and was sent 2.2 GB. The last was again the merchant's. It had all its bytes after 55 s, and then sat idle for a minute. We did not find out for what; its sources were busy with the audit.
- **After a power cut** the logs are cold again, and the backlog meets that. The nearest gateway again had the longest waits: 27 s at nyc, against 13 s at lax.

At these rates the target's empty store of 625 GB would take 2.5 h on two cores (extrapolated), and its leader would be cold for over three hours.

## A store that never closed
Nine of the 24 builds never ended. Their stacks showed a merge of the ids that made the same filter again and again. A long merge breaks off to make filters, and a filter that was dropped because the archive was closing passed for done.
The same would have hung a real store at any close during such a merge. No small test has a merge that long with too little memory for its filters. The dropped work now fails, and `TestAnArchiveClosesWhileAMergeHasBrokenOffToMakeAFilter` has the case. No release had this fault.

**A wrong guess:** we first looked for two sizes of filter that undo each other, and found by reading that the sizes converge.

Index: speed, in the order of the work | an empty site, a return by difference, a cold leader and a power cut, on machines of their own
