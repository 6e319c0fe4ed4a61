# Two histories can share a term

**Open, and made rarer.** It is known from the design, and has not been seen on a running cluster.

**How it shows.** Several old disks, or one that was wrongly vouched for, elect a leader while nobody who knows better is in touch. Writes are then lost, which no design can prevent.
Those who return should still stop that history. But if it has drawn the very term of their position, and has grown past it, their word passes for agreement, and their stores are built on.

**The cause.** A position is a term and an index, and says nothing of the entries. [Old disks skip terms by chance](bug-two-old-disks.md), and at first met a forgotten term about once in 4,096 tries for each such term.

**What was done.** A leap is now at least 1,024 terms. So it cannot meet a true history that has had only ordinary elections since the disks were copied, and fewer than that.
If that one has leapt too, it is still chance. The first era has a hundred times the terms of any other, so in format 6 it draws from 409,600. In format 5 and after a forced recovery it draws from 4,096.
`TestALeapClearsTheTermsOfOrdinaryElections` shows both.

**Cost.** Terms in status are larger. None are skipped once an era has used a quarter of its terms, which takes some 4,000 power cuts in the first era and 2,700 in a later one.

**What would close it.** No draw can, since two copies of a disk may draw alike, and a later era has only 25 bits for its terms. A long random mark for each term, or a running checksum, would in practice.
It would have to go with every position that a store, a witness or a gateway keeps and tells, and so changes the log, the stores' files and most messages. That has not been built.

**The test.** `TestACopyOfADiskThatDrawsTheSameTerm` in `voting`, an expected failure.

## The attempt to break it

A second reader read the longer leaps, the choice of which starts to forget and the checksum of `terms.json`, and found no hole: the wider draw waits for format 6, and a file that fails its sum only loses evidence. No variation was run.
