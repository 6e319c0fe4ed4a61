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
An ADJUST that moves a deadline still leaves the old entry until its time, and so does a hold that ends before format 7.

## Mass expiry

Now that nearly every entry is live, the store reads one record in 64 of a full slice. If those are live, it names the whole slice. The leader checks each hold anyway, so a stale name costs it only a lookup.
The sample always has the first entry, so a stale entry cannot be named for ever.

## The filters

A goroutine now reads the holds without a lock, and then adds those that came meanwhile. Until a partition has its filter, a new id is looked for in Pebble, but a warm leader asks for very few.
We did not save the filters to disk, because this was enough.

## Results

    SETTING='log_memory = "7GiB"' bench/onesite bench/holds

Each is one run, on four shared cores for all processes and the client. The figures from before are from an earlier run, on three cores.

HOLDSTABLE

**A miss: with the default `log_memory`, the goal is not met.** The expired holds are then not in the leader's memory, so it fetches each from the store, which is the same random read again.
An index entry that carried its hold's whole record would remove that. It would double what an open hold takes on the disk, and release 1.1.0 could not use it. We did not build it.

## Large values

Every store read the whole record of each key that came due, to check its deadline. The cache has the head of a large value, with the deadline, and the check now uses that.
`TestALargeValueIsNotReadWhenItExpires` counts the reads. TTLRESULT
