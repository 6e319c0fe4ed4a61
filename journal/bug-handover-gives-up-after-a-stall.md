# `holdout handover` gave up after one stall of the successor

**Who found it.** A model that read the tests of whole clusters for [what a stall could fail](stalls-in-cluster-tests.md). It listed the tests that run `holdout handover` once, and called the command's answer right. We now think that the tests were right and the command was not.

**How it showed.** If the successor stalled around its election, another site took the lead. The command then failed after 3 s, although the successor was healthy again a few seconds later. The lead was left wherever the election had put it.

**Cause.** There were two.

- The command had one loop to move the lead, and a second to tell the new leader to keep it. After an election between them, the second loop went on asking a site that no longer led.
- Both loops lasted 3 s. A site that has lost its vote needs 5 s of health to regain it. `holdout drain` already allowed for that.

**Fix.** Each try now starts from the site that leads at that moment, and does both steps. A refusal at the outset is still final after 3 s. Once a leader has agreed, the command goes on for up to 15 s more.

Writes pause during each handover, so a longer loop alone would have made things worse beside a site that can never hold the lead. The old loop had no bound but its time, and asked 59 times in the test whose pretended elections take no time. One command now asks at most three times.

**Tests.** `TestAHandoverOutlastsAStallOfTheSuccessor` and `TestASiteThatNeverHoldsTheLeadIsHandedItOnlyAFewTimes` in `operator/maintenance` fail without the fix. They run in virtual time. No test of a whole cluster was changed.

On a demo, we also paused the successor for 2 s as soon as the leader had resigned. The old command failed three times of three, after 3 s. The new one succeeded three times of three, after 9 to 10 s.

**Cost.** A handover that begins and cannot succeed reports that after 18 s, where it took 3 s.

Index: availability | `holdout handover` failed if the successor stalled around its election
