# A repository exported and sealed postings that were given up

Index: backups | a manifest has the log's lineage, and what the repository cannot prove is refused

**Who found it.** Two independent models, testing the books and the operator's tools. The case behind a hole was admitted in [history-for-years](history-for-years.md). A third model found the misdated hole, with an import.

**How it showed.**

1. After a forced recovery, and before its first snapshot, `export postings --repository --until T` wrote a payment that the recovery had given up. `seal --check` passed a seal over it, and `backup list` called it kept.
2. Behind a hole the latest run was taken, even if a return to old disks had given it up.
3. A hole was dated from the snapshot before it. Postings that were imported later, or made after the clocks were set back, have earlier times. So a period that lacked them was exported without an error.

**Cause.** Cursors prove an unbroken row of postings from the newest back. But the end of the last snapshot's log was taken for the newest, and behind a hole nothing was proved at all.

**Fix.** A posting counts as true only if the newest position in the repository is known to descend from it.

- Each manifest now has the log's lineage, and each kept list the last 64 terms of it. A source behind a hole is true if that contains its position. If it is ruled out, only the postings that it shares with a true list count, or those before a known fork.
- If the log goes on in a later era, the postings end before that era's first entry, and the cursors prove the rest. After any other gap that no snapshot follows, they are true only if one leader made both sides.
- All else is *unproven*: `backup list` says so, and an export or a seal refuses it. `--unproven` is there because the cluster may be gone, and years of postings must not become unreadable. It still leaves out what is known to be given up.
- If two sources have one cursor, one that is ruled out comes last. A model that tested this fix found such twins after a recovery during an import. No posting is dated after a fork any more, but old disks make no fork.
- A hole begins at the snapshot's `ClosedUntil`, which no later posting can precede.

| option | verdict |
|---|---|
| Refuse all behind a hole | One missed snapshot would lock away all earlier years. |
| Cut at `LastFork`, as before | It knows nothing of old disks, nor of a second recovery that goes back before the first. |
| Prove descent by shared layers | A whole snapshot shares none, and lists have no layers of state. |
| **Record the lineage** | The log already keeps it and never drops a term, so one new snapshot also proves the lists of earlier releases. |

**A wrong guess.** We took the first segment of an era to begin at its fork, and the unit test was written so. On the real programs it begins wherever the survivor's log does, and every period was refused from 1970 on. The fork is now found by a binary search.

**Cost.** About 80 bytes in a manifest for each term. Earlier releases pass over the field, so it needs no format. A prune writes a list for every snapshot with postings, also one without layers of its own.
The last minute before a hole can be out of a period's reach. Without a key, `list` calls all postings unproven from a recovery until its first snapshot. Until the new era has archived anything, the repository cannot know of it.

**Tests.** `truehistory_test.go` has one for each case. `TestAPeriodIsRefusedIfItHasAHole` had relied on the wrong date: its idle moment now lasts two minutes and not 300 ms, with the same expectations.
