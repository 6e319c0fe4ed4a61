# A short history forgot where it left the true one

**How it showed.** Several old disks, or one that was wrongly vouched for, led for a long time while nobody who knew better was in touch. The log was trimmed, and restarted.
When those returned, their position passed for one of its own past, and they were overwritten.

**Cause.** A log kept the starts of 256 terms, in a file that was written later than the log, and gave any older position the benefit of the doubt.

**Fix** *(format 6)*. A log keeps its [lineage](../internal/voting/README.md#what-a-position-proves): each term's mark, and its first and last index. That is part of its state, so it is written together with the entries and goes with each snapshot.
At first it dropped older terms beyond 4,096; [now it keeps them all](bug-away-for-thousands-of-elections.md), and only damage leaves a gap.
A marked position that falls in a gap is **unprovable**. It is never taken for agreement, and it stops no leader: that store is neither fed nor started over, that site takes no snapshot, and that gateway follows no leader until it restarts.
So nothing depends on the leaps, and an era that has run out of them is as safe.

A forced recovery forgot in the same way: it kept any position of an earlier term, so the log and stores of a history that its founder had never heard of were not set aside.
The era now has the founder's last terms, and sets aside what those do not prove: `TestARecoveryKeepsNothingOfAHistoryThatItsFounderNeverHeardOf`.

**Attempts that failed.** Dropping leaps last only put it off, to between 128 and 256 power cuts. To put the whole lineage in a segment's header was not built, since a damaged header is got past only if it fits one sector.

**Tests.** `TestAShortHistoryIsFoundOutAfterHundredsOfPowerCuts`, `TestAPositionThatCannotBeProvedIsNoAgreementAndStopsNobody` and `TestASnapshotMustShowWhatItReplaces` in `voting`; `lineage_test.go` in `wal`;
and the story `returning_site_keeps_the_lineage`, in which the healthy case rejoins unattended.

**Cost.** About 20 bytes in each record of the log, and 20 for each term in the first record of a segment and in a snapshot. A recovery adds 65 terms or more to the layout. `terms.json` and its sync are gone.
A store or a log whose last term was in a damaged part of the others' logs may have to be emptied by an operator.

**What is left.** In format 5 nothing may be kept across a restart. So a position without a mark still has the benefit of the doubt, if it is from before the first term that the log has on record.
To refuse those would keep out every store that was away during the upgrade.
A recovery from a site's stores knows only their last term. A store of an earlier term without a mark is refilled like any that is behind, and its old data is not kept.

## The attempt to break it

An independent review read how the lineage goes through overwritten entries, snapshots, trims, salvage and a raise of the format in mid-term, and found no false mismatch. It ran no new case for those.
A recovery from stores kept no data of a store in an earlier term. It now sets aside any such store or log that has a mark, at the cost of the room for it: `TestARecoveryFromStoresVouchesForNoEarlierTerm`.

Index: old disks | after hundreds of power cuts, a short history no longer knew where it left the true one
