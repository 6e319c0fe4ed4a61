# Holds at the stores: the expiry index, mass expiry and a restart

## The problems

With 20 million open holds in a store of 1 GiB, three limits showed.

1. A hold that had ended kept its entry in the expiry index until its deadline. With deadlines of a week, that would come to 570 GB at the peak.
2. The store read each expired hold's record before it named the hold to the leader. It released 13,000 to 37,000 a second, where the documents promise 150,000.
3. After a restart the writer read all holds to make its filters, under the commit lock. Payments were slow for over 15 s.

## The index

A store applies effects without reading, so it did not know the old deadline, which is part of the entry's key.

| option | why not, or why |
|---|---|
| Read the open record when the hold ends | A random read at every site, for a sixth of all writes. |
| Keep each hold's deadline in the store's memory | At least 240 MB for 20 million, and it must be loaded at each start. |
| Drop the index, and let the leader find expired holds in its memory | A cold log, or one with too little memory, would still need it. |
| **Keep the deadline in the record of the ended hold** | It costs about six bytes for each such hold. No message changes, and the redo log has it too. |

The entry now goes in the same batch as the open record. A hold that ends before the next flush reaches neither, thanks to [the write-back table](store-write-path.md).
An ADJUST that moves a deadline still left the old entry until its time, [until format 10](bug-extended-holds-delay-expiry.md), and so does a hold that ends before format 7.

## Mass expiry

Now that nearly every entry is live, the store reads one record in 64 of a full slice. If those are live, it names the whole slice. The leader checks each hold anyway, so a stale name costs it only a lookup.
The sample always has the first entry, so a stale entry cannot be named for ever.

## The filters

A goroutine now reads the holds without a lock, and then adds those that came meanwhile. Until a partition has its filter, a new id is looked for in Pebble, but a warm leader asks for very few.
We did not save the filters to disk, because this was enough.

## Results

    SETTING='log_memory = "7GiB"' bench/onesite bench/holds

Each is one run, on four shared cores for all processes and the client. The figures from before are from an earlier run, on three cores.

| | before | with the default `log_memory` | with 7 GiB | goal |
|---|---|---|---|---|
| making the 20 million holds, s | | 206 | 124 | |
| 1.5 million expire together: released a second | 13,000 | **55,000** | **57,000** | 150,000 |
| the store is killed and started 0.3 s later: the worst payment, s | 2.5 | 1.3 | 1.0 | |
| payments are back to normal after, s | over 15 | 2.0 | 1.5 | 3 |

**Mass expiry misses its goal.** We first blamed the default `log_memory`, in which the holds do not fit, but more memory changed nothing.
Beside 2 million holds (`OPEN=2000000 DUE=1000000`), 168,000 were released a second. There the store's one searching goroutine was busy for 72% of the time, and the leader's executor for 45%.
We then suspected the sampled reads, which are dearer in a larger store. But reading one record in 512 (`89b4ea2f`) released 49,000 a second beside 20 million.

### A profile beside 10 million holds

    OPEN=10000000 SETTING='log_size = "256MiB"' bench/onesite bench/holds

With the default `log_memory`, this released about 54,000 a second. In the first 6 s the store used 12.9 core-seconds, and the leader's executor 1.8.

| in the store | core-seconds |
|---|---|
| fetching from Pebble the holds that the log's memory lacks | 4.0 |
| the one searching goroutine | 2.7 |
| of that, looking each hold up twice in the segments and the write-back table | 1.2 |
| a compaction that the load had left behind | 2.5 |

Neither the search nor the executor was full. They wait for the fetches and for each other: the leader has four slices under way, and asks for more holds only once the store has applied the last 65,536.

The search now looks each hold up once, in batches, and that takes 0.7 core-seconds. The next run released about 88,000 a second, and we took that for the gain.
**Alternate runs showed no gain in the rate:** 100,000 and 50,000 without the change, and 89,000 and 51,000 with it. The machine's other work varied more than the change does.
The fetches are the largest cost here, but cannot explain the run with 7 GiB above. We have no profile of that.

## The roofline

These ceilings are computed from the measured run beside 2 million holds, which released 168,000 a second. The store's searching goroutine would be full at 233,000 a second, and the leader's executor at 373,000.
Each further store adds a searcher, but there is only one executor. The 55,000 that were measured beside 20 million holds are a quarter of the lower ceiling.

## Large values

Every store read the whole record of each key that came due, to check its deadline. The cache has the head of a large value, with the deadline, and the check now uses that.
`TestALargeValueIsNotReadWhenItExpires` counts the reads. When 1,500 keys of 1 MiB expired together at one site, no payment or read waited over 10 ms or so, and holds were released within 0.34 s. We did not run that on the old code, or with five sites.

Index: speed, in the order of the work | 20 million open holds at a store: the expiry index, mass expiry and a restart
