# Before the raise, witnesses and gateways were not heard

*Formats 5 to 7 [no longer run](two-running-formats.md). Their data is still read.*

**Fixed between processes of the new release. [Partly fixed](#markers-from-release-100) for what was learned from 1.0.0.**

**How it showed.** An independent check ran the case two-old-disks on the new binary, with a cluster that 1.0.0 had made and that was still in format 5. The transfer was lost, through the very gateway that had acknowledged it, and with three witnesses running.

**Cause.** [The word of a witness or a gateway](bug-two-old-disks.md) is a position in fields that 1.0.0 cannot read, and so waited for format 6.

**Fix.** The fields now go in format 5 too, as the tails of their messages. A receiver puts a pulse before its welcome, which 1.0.0 passes over, and a sender leaves the tails off on a connection without one.
To go by the peer's last hello was weighed and not built: it may be rolled back while a frame waits. A witness keeps its position after its state, in the same slot, where 1.0.0 does not look.
A leader that lacks a gateway's term says so with `wire.HoldsNone`, since silence now means 1.0.0. The case then held, also with the entry points late, and so did three old disks with the gateways, or the whole entry points, restarted.

**Tests.** `TestOldDisksAtEveryLogBeforeAnUpgradeIsFinished`, `TestATailGoesOnlyOnAConnectionThatALaterReleaseHasWelcomed`, `TestWithoutItsTailAMessageIsOfTheFirstFormat`,
`TestEvidenceIsKeptWhereTheFirstReleaseDoesNotLook` and `TestOnlyALeaderOfTheFirstReleaseNeedShowNothing`.

**Cost.** Those of two-old-disks now begin with the new binary: a longer restart if no witness answers, and a position in five messages. In format 5 a welcome is 12 bytes longer.

**What is left.** A process that runs 1.0.0 neither tells nor hears a position, and a witness that is rolled back forgets its own. A leader on 1.0.0 gives none with a write's reply or a marker.
So a witness may have only its marker, which can be ahead of what was committed: to heed it could stop a sound cluster. `TestAWitnessIsHeardBeforeTheFormatIsRaised` in `voting` shows that, as an expected failure.
Not built, for a leader on 1.0.0: a gateway could follow each write with a read, for its position; and a witness's count of released writes could be compared with the log's. Either helps only if the restored logs run the new release.

## The attempt to break it

An independent review found no hole in this fix. It read every sender of the five messages: each that can have a tail goes through `SendWithTail`, none is relayed, and nothing follows the tail in format 5.
A witness's position stays true however old it is, and counts only in its own era.

With real processes under load, three voters on the new release went back to old disks while all entry points ran 1.0.0 but one witness, and then but one gateway. Each time they refused, and served once the newest disks were back.
A cluster was also rolled forward and back by kills, and had an election, a move, a rebuild and a forced recovery on 1.0.0. It was rolled forward, raised and restarted, with no wrong answer.
So was one with TLS that was recovered on the new release before it went back. Backups of each release were restored by the other, and those clusters rolled both ways. The first attempt met [another bug](bug-recovered-file-is-refused.md).

## Markers from release 1.0.0

This release [does not run beside 1.0.0](retiring-release-1-0-0.md), but it opens that release's folders. So one case is left: a cluster of 1.0.0 stops, and starts on this release with old disks at its sites.
A gateway of 1.0.0 saved no position, so the only evidence is in the witnesses' folders.

**The attempt that failed.** Commit 7f70326f took every such marker for a committed position. The expected failure then passed, but a sound log could never lead again.
In a tie, a leader can give one witness a marker beyond the commit index and die, and its successor then writes another entry there. `TestAMarkerThatMayHaveBrokenATieStopsNoSoundLog` shows that.

**The fix.** We had said that any marker can be ahead in that way. But 1.0.0 saved the voting set beside it, and an odd number of sites cannot tie. With three or five, the marker follows the released position. With one, that site has synced the entry.
So a witness that starts without a released position now takes its marker for one, if the saved set is odd and is not changing.

**Tests.** `TestAMarkerFromTheFirstReleaseStopsOldDisks`. On real processes, three sites of 1.0.0 went back to old disks and started on the new binary. An acknowledged transfer was gone before the fix. Now the cluster refuses and names the witness, and on its newest disks it serves.

**Cost.** By reading, such a marker can still name an entry that was replaced. It may have run ahead in a change that had only just ended, or the last site may have gone back by just that unacknowledged entry.
If the witness has heard from no leader since, it now stops a sound cluster until its folder is emptied and the logs are restarted. No run has shown that, and it loses nothing.

**Given up** for two or four voters, and for a change under way. The same folder is then found in a sound cluster and in one that has lost writes, so no rule on the marker can be right for both.
The witness's count of released writes could tell them apart. That needs a new field in its messages, and a leader that waits for its stores' count before it serves. It was not built.

Index: old disks | in format 5, witnesses and gateways could not stop several old disks; open for a marker from release 1.0.0 that may have broken a tie
