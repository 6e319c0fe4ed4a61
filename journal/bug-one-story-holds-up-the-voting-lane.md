# One story kept Porcupine searching for minutes

Index: how it is tested | writes that pile up in a stall made the check of the voting simulator's history exponential, and a rule that loses no order ends that

**Who found it.** A model that took three fixes out of the voting core, to see their tests fail. They did, at once. But with the fixes back, `fall_of_the_leaders_links_moves_the_lead_soon` ran for over 90 s on one core, and we never saw it end. In CI the voting lane had taken 1,243 s and averaged one core of its eight. We had put that down to its low priority.

**The cause.** The story stalls a load of many writes, and reads later see them one by one. Porcupine may place any of those writes next. It learns that a choice was wrong only when it reaches the read of an overwritten value, and tries each subset of the others before that.

**The fix.** No value is written twice, so in every valid order all reads of a value come before the next write. The register now refuses a write while its value has reads left. It accepts exactly the same histories, and the story takes 0.14 s.

**The test.** `TestTheRegisterThatCountsReadsJudgesAsAPlainOneDoes` compares both registers on 5,000 random histories, with at least 1,000 of each verdict. It guards the verdicts. No test guards the speed.

**The cost.** None. No story, seed or limit changed.
