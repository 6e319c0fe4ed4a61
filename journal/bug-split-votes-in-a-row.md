# Two rivals split the vote nine times in a row

**How it showed.** In lasting seed 316 of the voting simulator, the leader of four sites died, and two of the others had round trips of 700 ms between them. Electing a successor took 10 s, which breaks promise 5.

**Cause.** Each rival learnt of the split from the other's refusal, so at the same moment. The random wait that should break the tie is at most 300 ms, and a request needed 350 to arrive.

**Fix.** From the third split on, a site also waits one round, 600 ms, for each voter with a lower number, up to four. The seed then had a leader after 3.6 s.

**Tests.** That seed is among those of `TestRandomSeedsWithLastingFaults`, though a change to the core may take it elsewhere. `TestRivalsThatKeepSplittingTheVoteTakeTurns` has the rule.

**Cost.** After three splits, the next candidacy may come up to 2.4 s later.

## The attempt to break it

An independent review wrote the story `rivals_keep_splitting_the_vote`, which has a mutant. Without the rule, 47 of 50 rolls of the dice had no leader after 6.9 s, and with it none. Seed 316 fails without it, too.
It tried 18 sets of round trips, up to 900 ms between the rivals. In the slowest, 8 of 20 rolls needed over 6.9 s with or without the rule, and with it none needed 10.9.

Index: availability | two rivals at the ends of a slow link split the vote for 10 s
