# Five sites to one and back, with 3 TB on disk

## The question

With 3 TB really on disk over five sites, does the cluster go from five sites to one and back under load with no wrong answer? How long does a copy take, from an empty disk and by difference after an absence?
And how does a store with ten times more data than memory, the page cache included, answer retries of old ids and cold statements?

One machine cannot answer this. Ours has 79 GB of free disk, and a page cache that holds all of it.
The machines that we can borrow have 24 GiB of free disk each, so the smallest cluster that holds 600 GB a site has about 30 stores in each.

## The answer

**No answer was wrong.** An empty site voted after 20 minutes, and three sites that had been away for over 22 minutes voted after 143 to 191 s.
But the waits were far above the aims, and **writes were refused for most of seven minutes,** because we had left too little room on one disk.

## The setup

We ran it once, on 169 virtual machines with 386 cores, after a rehearsal on eight. Both together took 317 core-hours. The servers began as `d84fcae1`, and each that was started again also had the change of `ac6e2902`.

| | |
|---|---|
| each of five sites | a log on 8 cores with `log_memory = "16GiB"` and `log_size = "1GiB"`, and 32 stores on 2 cores each with `store_memory = "1GiB"` |
| the data | 40 million accounts and 3.1 billion payments: 621 GB a site. A store had 19.3 GB, but for one with 21.8, which held the merchant who gets a third of all payments. |
| a store's memory | We reserved unused huge pages until 1.7 to 2.0 GB were left for the store and the page cache together. The host may have cached what the guest could not. |
| the network | TLS, and the demo's round trips between sites. The three entry points had no distance. Links had no cap, but went through tunnels that use the machines' cores. |
| the hosts | They were busy. In one sample they took up to a half of a store's cores. |

    prefill plan -accounts 40000000 -payments 3100000000 -memo-bytes 48
    prefill build SITE/store-N=FOLDER          # on each store's machine: 4 to 9.5 minutes
    holdout bench --accounts 40000000 --writes 150000 --reads 600000 --pipeline --day 0 --duration 80m --patience 5m
    prefill check -rate 100 -connections 256 -duration 30s -busy-accounts 40000000          # in a loop

A site was lost by killing all its processes without closing their connections. Its disks kept what had not been synced.

## What happened

| minute of the load | |
|---|---|
| 1 to 3 | Four sites are lost, at least 20 s apart. We also restart one log, which happens to lead. Ash goes on alone at the peak. |
| 4 | Chi starts on empty disks. |
| 14, and 17 to 24 | The merchant's store at ash has under 3 GiB free, so the leader refuses writes: first for seconds, and then nearly all the time. Reads and the copy go on. |
| 24 | Chi votes, and writes resume. We end the load, and leave unsent the 44 million requests that had fallen due. |
| 25 | A second load begins at the peak, on 2 million new accounts. The other three sites start on their old disks. |
| 28 | All five vote. |
| 31 to 32 | Three sites are lost again under load. The load ends, and the fourth is lost, which leaves chi, the site that was rebuilt from nothing. It has the same full disk, and so refuses writes. |

Both audits passed, of 40 and of 2 million balances, after about 235 million writes and 1.1 billion reads. The checker got over 800,000 right answers about the past, the last 15,000 from chi alone.
One entry point's machine vanished as the second load ended. We do not know why; the other two gateways never took more than 319 MiB.

## The copies

| | fastest store | median | slowest | the site votes after |
|---|---|---|---|---|
| chi, empty, from the last site at the peak | 248 s | 409 s | 895 s, and 1,212 for the merchant's | **1,218 s** |
| dal, by difference | 20 s | 34 s | 137 s | **143 s** |
| sea, likewise and at the same time | 30 s | 52 s | 137 s | **178 s** |
| sjc, likewise | 38 s | 56 s | 163 s | **191 s** |

All 96 old stores went by difference. They had missed about 160 million writes. The slower ones, whose totals we saw, were sent 0.7 to 1.0 GB each, or 4 to 5% of their data.

**The roofline of a whole copy** is the receiver's writer, at [about 220 MB/s](regrowth.md#what-one-store-sends-and-takes), which makes 90 s. A link of 10 Gbit/s would make it 500 s. The median store got 48 MB/s, and all together about 13 Gbit/s in the first two minutes.
So the median is 4.5 times the writer's roofline, and the site is 13 times, because it waits for its slowest store. There were two causes.

- **The rate control takes a stalled machine for a full link.** The three sources from which hosts took 18 to 24% of the cores sent 9 to 16 MB/s, where most others sent 40 to 126. In samples of two slow senders, 82 and 92% of the streams were asleep in the throttle. After it has backed off, the rate rises by only 1 to 5% in four round trips.
- **The index of statements travels entry by entry.** The merchant's billion entries take 2.5 GB on disk, and about 20 GB on the wire. They are in one partition, and so in one stream. That store was sent 44 GB in all. Status estimates by the size on disk, so it had promised under a minute when eight were left.

**The roofline of a return by difference** is reading the store's own disk, which ran at 0.9 to 1.35 GB/s: 14 to 22 s. The median at dal was about twice that. At the two of its stores that we looked at, only 5 MB/s arrived while the old files were being checked, and about 40 afterwards. So on two cores the steps add up instead of overlapping.

We changed none of this, since we could not have tested a change at this size again. These are the designs to try:

| design | what it should gain |
|---|---|
| Take the round trip from the kernel's own estimate, or back off only if all of a site's stores see a queue | A stall of one process would no longer slow its copy. That would bring 895 s towards the median. |
| Send the index in its stored encoding | It would save up to seven eighths of a hot account's bytes, and make the estimate in status right. |

## The waits

The load's figures are the p99 of the median second. The checker's are the range over its runs of 30 s. All are in ms, and the floor is under 35.

| while | writes | reads | retry of an old id, p99 | statement of 50, p50 | its p99 |
|---|---|---|---|---|---|
| five sites vote, and the logs are loading ids | 316 | 82 | 412 to 670 | 65 | 141 to 342 |
| the last site supplies 32 copies, and is still loading | 173 | 137 | 83 to 254 | 61 to 108 | 165 to 490 |
| the last site is warm, and supplies three or four | 79 | 71 | 62 to 67 | 51 to 54 | 138 to 153 |
| three sites return | 263 | 164 | | | |
| five sites vote again | 116 | 59 | | | |
| the rebuilt site is alone, without the load | | | 28 | 21 | 59 |

No store took more than 861 MiB, and none was killed for memory. The one that we asked had 0.6 bytes of filter for each of its 100 million ids. At the leader's site a store used 0.3 to 0.6 cores and read 25 to 55 MB/s.
Its share was a thirty-second of the peak, which is a quarter of the share of one of the target's stores.

## What else it showed

- **The lead moved 23 times for links that were "cut, slow or thin",** although no link was capped. Writes then waited up to 8 s. This is [a known issue](bug-lead-goes-round.md), and here the plain peak was enough for it.
- **We saw no scrub finish.** A scrub starts again with each new leader, and one that we ordered began nine times in 100 s. The background one had compared no partition after ten minutes under one leader. So the copies were checked by the audits and samples above, and never compared whole.
- **A log loaded only 5 million ids a second.** It prefetched each id's line in all of the filter's generations, under the lock, although it adds the id only to the newest. `ac6e2902` mends that, and the same follower then loaded 8 to 10 million a second.
  The leader kept the old code, and was warm after 18 minutes, with 12.0 GB for the accounts and 3.3 billion ids. The roofline, at one overlapped cache miss of about 20 ns for each id, is 50 million a second.
- **The audit of `holdout bench` is held back like any bulk reader.** It read 150,000 balances a second beside other work, and 400,000 without the checker.

## Our mistakes

We sized the disks by the average store. We overlooked that the merchant's index lies in one store, and that a store needs 3 GiB free to take writes. We then left the run unwatched for seven minutes.
Before dal and sjc returned, we moved 1.5 GB of that store's sealed postings to another volume there, behind symbolic links, so that some copy had room.

Index: speed, in the order of the work | five sites to one and back with 3 TB on disk, and how long each copy takes
