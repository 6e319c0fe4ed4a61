# Two histories can share a term

**Open.** It is known from the design, and has not been seen on a running cluster.

**How it shows.** Several old disks, or one that was wrongly vouched for, elect a leader while nobody who knows better is in touch. Writes are then lost, which no design can prevent.
Those who return should still stop that history. But if it has drawn the very term of their position, and has grown past it, their word passes for agreement, and their stores are built on.

**The cause.** A position is a term and an index, and says nothing of the entries. [Old disks skip terms by chance](bug-two-old-disks.md), so they meet a forgotten term about once in 4,096 tries for each such term.
They skip none once an era has used a quarter of its terms, which takes some 4,000 power cuts.

**What was considered.** Longer leaps would use up an era's terms. A running checksum of the log in each position would close it, but changes every message and file that has one. That has not been tried.

**The test.** `TestACopyOfADiskThatDrawsTheSameTerm` in `voting`, an expected failure.
