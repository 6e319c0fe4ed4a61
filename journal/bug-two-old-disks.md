# Those who knew of lost writes were not asked

**How it showed.** Two of three sites came back on snapshots. They elected a leader without an acknowledged transfer, while three witnesses and three gateways that had seen it were running.

**Cause.** An election asks only those whose vote counts. Sites told each other only a position that is zero after a start, compared it by term alone, and forgot it on being elected. Followers and witnesses adopted any higher term.

**Fix.** [Whoever knows of a committed position is heard](../internal/voting/README.md#those-who-know-are-heard), and a log must contain it. A gateway follows a new leader only once that has shown it what the gateway has answered from.
The word of witnesses and gateways is in new fields, which [at first waited for format 6](bug-old-disks-before-the-raise.md).

**Attempts that failed.** `TestOldDisksAtEveryLog` broke the first version in two ways. A short history that had been left alone for some seconds had trimmed the place where it left the true one, so the core now remembers where each term ended.
And with its stores away, a leader answered writes from its log alone. We also saw that old disks elect a leader in a term that has had one, so that both histories use the same positions. They now skip terms by chance.

**Tests.** `TestOldDisksAtEveryLog`; the stories `two_old_disks_meet_the_witnesses`, `four_old_disks_meet_a_site_that_knows`, `wrong_word_meets_a_site_that_knows` and `witness_without_a_seat_is_heard`, with the mutants `evidenceRules`;
and `evidence_test.go` in `voting`, `lognode` and `gateway`.

**Cost.** A restart takes up to 3 s and not 1.2 s if no witness or not every store answers. Terms leap by up to about 400,000 after a power cut. Five messages and a witness's state grow by a position.
A stolen key of a witness, a gateway or a store can keep a log that restarts from leading.

**What is left.** If nobody who knew is in touch, nobody can know. A process that still runs 1.0.0 neither tells nor hears. A witness's word trails by a few tenths of a second. Two more gaps have since been closed in format 6: [a forgotten fork](bug-fork-is-forgotten.md), whose fix replaced `terms.json`,
and [a term that both histories have](bug-two-histories-share-a-term.md).

## The attempt to break it

An independent review read the rules for false evidence: from entries that were never committed, other eras, snapshots and trims. It found none that stops an intact cluster.
It found five holes, each of which needs several old disks or a wrong word. Each has a test that failed first.

| hole | fix | test |
|---|---|---|
| A returning site could be sent a snapshot before its first probe arrived, which wiped out the only true log | The leader waits for that probe. If probes are lost, a snapshot comes 1.2 s later | `TestNoLogIsStartedOverBeforeItsSiteIsHeard` |
| A short history that had been trimmed and restarted, or joined by a snapshot, took the true one's positions for its own | A log keeps where its terms began, in a small file and in snapshots. That waits for format 6, and costs a sync after each election | `TestAShortHistoryIsFoundOutAfterATrimAndARestart`, `TestASnapshotTellsWhereItsTermsBegan`, `TestTheStartsOfTermsOutlastARestart` |
| A site that knew its history to be wrong voted for another of it, which could not tell | It votes for nobody | `TestASiteOfTheWrongHistoryElectsNoOther` |
| A gateway held a leader to its answers only at first, and trusted it on while it answered from another | It checks each word of that leader | `TestALeaderMustShowWhatIsAnsweredFromAnother` |
| The refusal names `holdout recover`, which went on from the old disks | [Its own entry](bug-recover-picks-the-short-history.md) | |

A second review read those five fixes, and the rule that a witness which names nothing has agreed, for an intact cluster that would not come back. It found none.
It found one hole: `terms.json` had no checksum, so a damaged digit would have been evidence against the true history, and spread with snapshots. Such a file is now ignored: `TestADamagedStartOfATermIsNotBelieved`.
On real processes, the cases old-disk-second-leader and last-site-old-disk held on a cluster that 1.0.0 had made and that was still in format 5.
A last site of 1.0.0 was rolled forward, back and forward. With one witness it needed `holdout vouch` at each step forward, and not at a later restart. With none it needed that at every start, which the guide now says. No increment was lost.

A later review was to attack that checksum, but the file had gone by then. It took out, one at a time, twelve rules by which gateways and logs weigh this evidence. Their own tests missed five, which now have one each:
`TestLogsAreToldWhatWasOnlyRead`, `TestAGatewayIsNotWritableUnderALeaderThatLacksWhatItAnswered`, `TestALeaderShowsHowFarItHoldsTheTermThatAGatewayAnswered`, `TestAStoreThatIsAheadOfItsLeaderIsNoCopy` and `TestAStoreOfAnotherHistoryIsNotToldOfATrim`.

Index: old disks | witnesses and gateways knew of lost writes, and were not asked
