# A scrub's report left out a difference that it had repaired

**How it showed.** `TestAPassOverLargeStoresOutlastsItsLeaders` failed once, on busy cores, after a commit that only renamed a constant. The pass had `Differing:0`. Forty more runs passed.

**Cause.** A step of a pass asked twice whether the leader's term had ended: before it acted on what it had found, and again before it counted that. If the term ended in between, the wrong copy was discarded, but the step was not counted.
The next leader compared those partitions again, and found them equal. So the copy was repaired, but `holdout scrub --last` said that no partition had differed.
The test's terms and answers both come on whole minutes of virtual time, so they sometimes tie.

**Fix.** A step counts if its rulings were recorded, however the term stands by then. One whose rulings were cut short by the end of the term is still made again.
Moving the test's times apart would have hidden the fault, so that test is unchanged.

**Test.** `TestAPassCountsADifferenceOnceThoughItsLeaderGoesAsItRules` ends the term inside the record, and failed with the same words before the fix.

Index: the operator's commands | a pass of the scrub did not count a difference if its leader's term ended just as it ruled
