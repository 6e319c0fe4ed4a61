# Prune believed its own clock

The rules for what a prune deletes have changed since: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** A model that searched the code for deletions without proof. An independent model then showed it on the real programs.

**How it showed.** On a machine whose clock was 40 days ahead of the cluster's, `prune --keep 35d` deleted all but the last of three new snapshots.

**Cause.** It counted back from that clock alone.

**Fix.** It counts back from the earlier of its own time and that of the repository's end. The end is the last snapshot or segment by position. The greatest time of any object would not do, since one jump of the cluster's clock would then disable the check.

The same clock made every running backup look a day old. Prune now listens for [a draft's pulse](bug-scheduled-backup-kills-a-full-one.md) for 30 s before it withdraws one that has not said that it failed. Before format 8 there is no pulse, and such a backup begins anew.

**Tests.** `TestPruneCountsBackFromTheRepositorysEndIfItsClockIsAhead`, `TestADraftThatIsSendingIsNotTakenForDead`.

**Cost.** A repository that gets no more backups keeps its last `--keep` for good.

Index: backups | with its clock ahead, prune deleted snapshots of seconds ago
