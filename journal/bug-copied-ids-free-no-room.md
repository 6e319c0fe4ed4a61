# After a restore or a rebuild, forgotten ids freed no room

**Who found it.** An independent model testing volume and long histories.

**How it showed.** A restored cluster filled its disk, and the operator shortened `id_retention`, as the runbook says. Two thirds of the ids were forgotten, and none of their 436 MiB was freed. Waiting does not help, since ids do not age while writes are refused. A rebuilt store kept 352 MiB where its peer kept 95.

**Cause.** A file of ids goes when its last id has lapsed, which is cheap because ids come in the order of their age. A copy or a restore brings them by partition, so each file has all ages. Compaction counted only dropped partitions as waste.

**Fix.** The store samples 32 blocks of its oldest file. If a fifth has lapsed, and the file is not about to go anyway, the live ids are appended again. One file at a time needs little room, so this works on a disk that refuses writes.

| option | why it lost; none was built |
|---|---|
| Compact the whole archive, as for dropped partitions | It waits for room that a full disk lacks. It also mixes old ids into every file, so it would recur for ever |
| Sort a copy's ids into files by their age | Files are runs of numbered blocks, and only the last is open. It would not help stores that were copied already |

**Cost.** The live ids are rewritten once, at 16 MiB/s, or more often if no new ones come. A return by difference can skip fewer ids meanwhile. Rewritten ids go behind newer files and wait for those, so by our arithmetic the ids still peak at 1.6 times their steady size, where it was 2.

**Test.** `TestLapsedIDsFreeTheirRoomInWhateverOrderTheyCame`, which also shows that ids in their usual order are never rewritten.

Index: on disk | after a restore or a rebuild, forgotten ids freed no room, so the remedy for a full disk failed
