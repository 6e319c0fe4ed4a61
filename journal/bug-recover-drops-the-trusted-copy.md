# A recovery kept a losing copy, and dropped the trusted one

**Who found it.** The model that fixed [the return of losing copies](bug-losing-copy-returns-after-rebuild-after.md), by reading the code. It has not been shown on real processes.

**How it showed.** Two stores of a site had copies of a partition that differed, and stood some idle entries apart. The plan of `holdout recover` gave the partition to the store that was further on. The other would have deleted its copy, even a trusted one.

**Cause.** Stores that are joined where they stand get shares that do not overlap, and those were dealt without a look at the rulings.

**Fix.** Such stores now go back to one position, where each keeps all that it has. If they cannot, the command refuses. We did not let the shares overlap, since the audit of holds reads every share.

**Cost.** That refusal, which takes a dispute within a site as well as stores with no position in common.

**Test.** `TestARecoveryDropsNoCopyThatMayBeTheRightOne` fails without the fix.

Index: the last copy | a recovery chose between a site's two copies without a look at their dispute
