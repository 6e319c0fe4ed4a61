# The store

## Old versions
A read of several stores must see one position, and a store may be past it when the request arrives. At peak a store
gets some 1,000 entries and 300,000 keys a second. Only the last option was built; the others were set aside by reasoning.

- *An undo log.* The applier would read each key before writing it: one point read for each write, at every site.
- *A Pebble snapshot for each entry.* Every entry becomes its own small unsorted batch, and flushes must keep each
  version of a hot account that any of some thousands of snapshots can see.
- *The index in the key.* The versions reach the disk, and need a collector of our own.
- *Let Pebble run late.* Chosen. The last 2 s stay in memory, every version, in about eight layers, and a read goes
  through the layers before Pebble. The applier never reads. A layer reaches Pebble as one sorted batch with one
  version of each key. The price is that a restart replays 2 s more, and that the window shrinks when memory is short.

## The index of what is due
Deleting a key's old index entry would need a read too, so entries go stale, and every store sweeps those that have come
due. Holds have their own queue. A hold of one second is due before it leaves the window, so the layers are searched as well.

## Copies
This is the first design, since [replaced](rebuild.md).

Effects are blind, so partitions copied at different positions agree once the log has been replayed over them up to the highest.
Copying everything and then replaying would make the log keep all that is written during the copy. Instead the store
alternates: 15 s of partitions, then the log. That also lets a copy go on after a crash. The tests found two mistakes:

- Between rounds the store applied all that its log had, and so passed a source that was standing still, and could no longer use it.
  It now stops at the highest position that it has copied, and begins again if only older sources are left.
- On a starved machine it took 200 ms to 1 s to set up a round, which then moved one partition. A round now lasts at least
  three times its setting up.

Of eleven faults planted in the code, the tests caught ten. The survivor, not clearing a partition whose transfer had broken off, now has a test.

## One package
The store is large, and its one seam runs between the server and the open database. But the server's side uses over forty names of the database,
its views and its holdings, so a package for it would hide nothing. What has a narrow face is apart: the archive of ids, the cache and the digest.
[doc.go](../internal/store/doc.go) has a map of the rest.

## Figures
From one shared 32-core machine with a load average of 45 to 70, one run each: good for orders of magnitude only.

| what | figure |
|---|---|
| `BenchmarkApply`, 5M transfers of three keys, 6 cores | 694,000 keys/s on about 2 cores, half of it flushes and compactions; 450 bytes of tables written for each transfer |
| `BenchmarkFetch`, 2M accounts | 157,000 keys/s on one core, 374,000 on four |
| the same, absent ids | 71,000 keys/s on one core and 2,100,000 on four: too far apart to trust either |
| a store of the leader's site at 15,000 writes/s and 40,000 reads/s | 0.68 cores; 44% of that in Pebble's seeks, 18% in its memtable alone |
| an emptied store, at 8,000 writes/s over the demo's delays | copied 38 MB, and served 2.1 s after its start |
| peak resident memory of five stores in that run, with a budget of 128 MiB | 68 to 107 MiB |

Reads of cold accounts were the first thing to improve: see [account-storage.md](account-storage.md).

Index: on disk | old versions, expiry and copies
