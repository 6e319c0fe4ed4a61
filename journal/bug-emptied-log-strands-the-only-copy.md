# An emptied log stranded the only whole copy

**Who found it.** A model that followed [a lead on changes of layout](leads-on-layouts.md).

**How it showed.** With two sites left, chi's store died and ash's log lost its disk. Ash's store had all but the last writes, and chi's log had those. Yet once ash's log had started on an empty folder, writes were refused until chi's store returned.

**Why it is a bug.** No write was lost, and the table of refusals has no such case. Had chi's store been destroyed, only a forced recovery could have gone on, and without the last writes.

**Cause.** A log that starts over always began at the leader's newest entry. Its stores then need a copy from another site, and here no site had one.

**Fix.** While no other site in touch has a whole copy, a log without a vote starts at the leader's oldest entry. Its stores go on from there.
It still gets the newest membership, because no older one names its new disk. Earlier releases drop a snapshot whose membership is ahead of it, so this waits for format 8.

**Cost.** In that state the whole log crosses the link, even if the stores turn out to be too old for it. That is why we do not always start so far back.

**What it cannot cure.** The leader's log must reach back to those stores. And if the last whole copy fails only after a log has started over, that log does not go back.

**Test.** `TestAnEmptiedLogLeadsUpToTheOnlyWholeCopy`. On the real programs, writes now resume within 5 s of the restart.

Index: availability | a log that started over left behind stores that had the only copy
