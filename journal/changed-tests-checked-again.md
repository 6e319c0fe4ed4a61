# Are the tests as strict after min_link_rate, references and long history?

A model that had written none of the changes read every hunk that removes a line from a test, a story, a mutant or the lab's helpers, from `676b9934` to `1d18a3af`. The verdicts come from reading. No old bound was tried again, as it was in [the last such check](changed-tests-checked.md).

## What is weaker

The table's rows come with [the stated minimum for links](min-link-rate.md), which gives up these cases on purpose. Except in the last row, they passed before, and the system now does worse in them.

| test | what it no longer demands |
|---|---|
| The stories `needed_link_thins_behind_a_huge_write` and `oversize_write_costs_no_copy`, and `TestWritesResumeWhenALinkThinsUnderAHugeOneAndASiteIsLost` | That writes resume in time, or that no vote is lost, while a write of megabytes crosses a link of 1 to 2 Mbit/s. They are expected failures now. A wrong answer still fails them |
| The story `loss_with_a_full_window` | Its large write fell from 1.5 MB to 625 KB, the most that its links now allow. Its author found that 3 of the old 72 tellings fail |
| `TestHugeWrites` and the floods, in stories, schedules and drills | They state their links' rate, so they no longer show that slow links need no setting. A huge write that the rate forbids must be refused without effect, where it had to be served on sound links |
| Three expected failures on thin links | They are called limits now, and not bugs. Nothing about them was fixed |

At first those stories could fail at any sentence, so nothing checked that writes resume in the end. Each now names the sentence that may fail, and a new story plays the same faults to their end. A third, `disk_stalls_behind_a_huge_write`, was an expected failure for a while, and passes again unchanged.

One new test was also cut down to save time. The model of the buffer's listings has 25 positions and not 40, and looks up single entries only at the first position and the two around each snapshot. It still compares the whole lists.

## What is as strict

| test | why |
|---|---|
| The tests of the clearance and of the estimate of demand, the model's `ABANDONS`, and the mutants of those rules | Deleted with their code. `TestWhatIsTooLargeForTheLinksIsRefusedAndTheRestRuns` has the old refusal's assertions |
| `TestAWindowThatOpensVerySlowlyIsNotTakenForAThinLink` | It was an expected failure, and now passes on four round trips. It judges what a site tells the others, and no longer the raw meter |
| The naive ledger and the random orders of RESEND | A step that discarded an entry is now a failover, since `Discard` is gone. The ledger gains references, parts and refunds with AT, and demands that each new outcome occurs |
| `TestACommandTouchesTheRecordsThatItsIDsLeadTo` | The counts are still exact. LOOKUP, a refund and a script each need one more key, which is a real cost |
| `TestAStoreWhoseReadsHangSaysThatItIsNotServing`, and the rig of the stores' holds | They wait for the table's warming, which they used to race. No bound changed |
| `TestNoHarmToOneFileOfTheLastSiteCostsMoreThanThatFile` | Stricter: it no longer excuses one wrong advice to recover |
| The generator of postings, and the stores' tests that use it | Stricter: ids lapse before postings, so a store that goes by the wrong horizon fails |
| The syntax of STATEMENT, the index's `From`, the exports' columns, the clients' programs and the simulated feed | The old questions are still asked, with more beside them |
| The drills' timeline | Its classes are half as wide, so a p99 reads up to a tenth too high, and not a fifth. That makes a fixed bound on it slightly easier, and nearer to what it says |
| `TestWritesPassAStarvedStore`, the export's cells and the stores' lists of postings | Stricter. The first became three tests that also check who leads and what status says |

## One more, afterwards

`TestIDsAreCopiedBetweenSitesWithOtherNumbersOfStores` failed in CI under the race detector, with "no answer came". It runs on the real clock, and its last step is one fetch of all its ids from a store with the least memory. Under the detector that step is about 16 s of computing on idle cores, on `676b9934` as now. The rig waited 30 s, and in that run of CI the test's earlier steps took nearly five times as long as on idle cores.
So the test timed the machine. The rig's fetch now follows the rule that the rig already had for waits that are all computing: ten times as long under the detector. Without the detector, where CI runs the same tests, the limit is still 30 s.
A model that had not written the change read it, and found it sound: only a stall of 30 to 300 s that shows under the detector alone would newly pass. It also noted an older weakness, which is not mended: `expectRefusal` and three tests take "no answer came" for a refusal.

Index: how it is tested | which tests min_link_rate weakened on purpose, and which other changed tests are as strict
