# A site that had been a quorum by itself believed its own disk

This also covers the cases old-last-site-overrules-the-others, last-site-old-disk, last-site-no-witness-old-disk, top-of-two-old-disk and last-witness-away-old-disk, and the simulator's seed 9525168.

**How it showed.** A site that had once been the last came back on a snapshot of that time. It led beside the real leader, and the same money was paid twice. Started a few times, it deposed four healthy sites and overwrote them. As the last site, it lost writes without a word.

**Cause.** The test for suspects was waived when nobody was silent. The only quorums that this let through were those in which one suspect is a quorum alone. And the last site gave its only witness no seat, so it was such a quorum even beside one.

**What cannot be had.** No design has all three of these: one old disk loses nothing unnoticed; an intact restart is unattended; a site goes on when no other host can record that.
Let a site be cut off from all others, and its disk be copied at that instant. In one run it crashes then, and returns. In the other it goes on alone, acknowledges a write, crashes, and returns on the copy.
Every disk and every memory is the same in both. To serve in the first is to lose the write in the second. That is also why "go on alone, but ask the witness after a restart" is no fix.

**Fix.** The waiver is gone, from the core and from the model. [The last site keeps its last witness](../docs/protocol.md#the-last-witness), on any disk. The order for a forced recovery counts as the operator's word for the start that carries it out.

**An attempt that failed.** At first a new disk could stand in only where the panel was that one witness in both halves. A witness that was emptied during a change to or from the last site would have stranded it for good.

**Tests.** The stories `old_last_site_is_no_second_leader`, `top_of_two_returns_on_an_old_disk`, `old_disk_forks_an_unfinished_change`, `last_site_*`, `last_witness_*`, `stand_in_breaks_no_tie`, `one_witness_follows_another` and `orderly_shutdown_needs_no_operator`,
with the mutants `lastSiteRules`; `TestRandomSeedsWithOldDisks`; and the model's `NO_DOUBT_WHEN_ALL_ANSWER`, with which Spin finds a stale read. No schedule spares such a site any more. 100,000 seeds of `TestRandomSeedsWithOldDisks`, from 1,000,000, had no failure. Nearly half ended in a refusal that a lost disk excuses.

**Cost.**

| state | event | before | now |
|---|---|---|---|
| last site, one witness | the witness dies, or its link fails | went on | **pauses until it returns**, on any disk |
| last site, one witness | any write | waited for the site's disk | waits for the witness's marker too, as beside two or three |
| no witness | the last site, or the top-ranked of two, restarts intact | resumed | **waits for `holdout vouch`** |
| no gateway runs, and the witnesses are dead | one of the last two dies | the top-ranked went on, for no client | waits for a seated witness |
| last site of 1.0.0, fewer than two witnesses | its log is upgraded | | waits for `holdout vouch`, once |

## The attempt to break it

An independent review read the rules for stand-ins and for the last witness against changes of membership, restarts and one old disk anywhere, and found no way to lose a write.
With real processes, it emptied the last witness twice and restarted everything after each, put that witness on an old disk as the site restarted, stopped the witness before the site, and started the log before a store.
Each time the cluster came back unattended, and at the end it grew back to five.

Index: old disks | a site that had been a quorum by itself believed its own disk
