# Two histories could share a term

**How it showed.** Several old disks, or one that was wrongly vouched for, elect a leader while nobody who knows better is in touch. Writes are then lost, which no design can prevent.
Those who return should still stop that history. But if it had drawn the very term of their position, and had grown past it, their word passed for agreement, and their stores were built on.

**Cause.** A position was a term and an index, and said nothing of who wrote the entry. [Old disks skip terms by chance](bug-two-old-disks.md), but two draws can meet, and an era that has used a quarter of its terms skips none.

**Fix** *(format 6)*. Each leader draws a mark of 64 bits, which is [part of every position of its term](../internal/voting/README.md#what-a-position-proves): in logs, stores, witnesses, gateways, and the record of a forced recovery.
So every comparison of two positions compares histories. Raft compares only terms, so a log refuses entries or a snapshot from one that has another mark for a term that both have.
A term that began in format 5 has no mark, and differs from every term that has one.

Three siblings were fixed with it:

- A store that fetched a partition took pieces from any peer that had reached an index, whatever its history. A piece now names its position, and the partition is dropped unless the store applies that very entry.
  In format 5 a peer is passed over only if its offer and the store's position rule each other out.
- A log could tell a store to start over before it had heard where that store was, or by the report of its last start. That was seen on real processes, with a store of a twin cluster.
  A log now sends nothing to a store that it has not heard, and each `Apply` names the start that it is for: `TestAStoreDoesNotStartOverOnWhatWasMeantForAnEarlierStart`. Format 5 has no such field, so there it sends only while the store is in touch.
- A store of another history showed as `receiving`, with no lag and no reason. It is now `ailing`, status gives the reason and the remedy, and its log logs them.

**Attempts that failed.** Wider leaps only made it rarer. With the mark repeated in each position of a heartbeat or a probe, one telling each of `site_on_thin_links_never_keeps_the_lead` and `loss_with_a_full_window` missed its time.
They pass now that a message has it once. The first had shown [a real bug](bug-thin-sites-take-turns.md), and [another](bug-stall-behind-a-huge-write.md) was found near the second.

**Tests.** `TestACopyOfADiskThatDrawsTheSameTerm` and `lineage_test.go` in `voting`; `TestAPartitionFromAnotherHistoryIsNeverServed`, `TestAStoreOfAnotherHistoryIsNamedWithItsRemedy` and `TestAnotherLeaderOfTheSameTermIsNotFollowed`.
The simulator's judge checks every log's marks, with the mutants `lineageRules`. Its runs end when a second history begins, so `twoHistoryRules` are caught by those tests. The Spin model has one old disk, and so no second history.

**Cost.** Ten bytes in most messages between hosts, in each entry that a store is sent, and in a store's answers. A log that meets another leader's entries of one of its own terms refuses until it is restarted, even if its history is the true one.

**What is left.** Two marks are the same once in 2⁶⁴. Two terms that both began in format 5 are told apart only by their leaps, since nothing may be written that 1.0.0 cannot read.
A leader that is brought back with its memory, and not only its disk, goes on under its old mark.

## The attempt to break it

An independent review looked for comparisons that leave the mark out, and found three in `holdout recover`. Each is fixed, and has a test that failed before:

- Stores of one site at different indexes were put together if they had taken as many writes, though they had different marks for one term: `TestStoresOfTwoHistoriesAreNotPutTogether`.
- So were stores of different terms, which is how two histories usually look. They now go back to one position, which each must come to: `TestStoresOfTwoTermsGoBackToOnePosition`. Those that cannot go back are [taken only on the operator's word](bug-stores-taken-on-trust.md).
- No loss was shown for another leader's writes in the founder's last term, if they were fewer: `TestFewerWritesOfAnotherLeaderOfTheTermAreLost`.

A second review read those fixes. An era that is founded on stores names their last term in the layout only if that term has a mark, so nothing new is written in format 5. A store is moved to the era's end before it is judged by that.
The case `upgrade-at-the-last-site` held.

By reading, a crash after a mark is drawn is harmless, since a term is never stood for twice. The simulator still has no run that goes on with two histories.

A later review checked the leaps by arithmetic, and ran nothing. No leap reaches the middle of its era, where a host would stop following it. They run out after some 4,000 in the first era, and 2,700 in a later one or in format 5.
The term that status shows could fall at a recovery that was ordered by a clock from before 2026, or from before the last recovery, since five leaps pass the next era's lowest.
A recovery is now numbered after the terms, as they are shown, of all surviving logs and witnesses: `TestTheShownTermRisesAtARecoveryWhateverTheClock`.
A second review read that, and found no hole: the terms of one era can put the next one's number ahead by 34 s at most, or to the first hour of 2026 if there was no recovery before.

Index: old disks | by a small chance, old disks led a term again, and the evidence could not tell
