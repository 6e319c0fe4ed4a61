# Seed 9528214 stopped writes for 15 s

**Not a bug.** The seed demanded writes from sites that had to refuse them.

**Who found it.** [A sweep of the voting simulator](simulator-findings.md#open-findings). Seeds take other courses now, so we replayed it at commit d948a33c:

    go test ./internal/lab/sim -v -run 'TestRandomSeeds$' -seed 9528214

| second | what happens |
|---|---|
| 13.6 | dal's messages stop reaching den, for good |
| 33.7 | ash, the last voter, takes dal back |
| 35.2 | den is seated as the only witness |
| 43.6 | ash restarts on a disk that lacks 13 entries. dal has them all |
| 58.6 | nobody has been elected, and the seed fails |

**Cause.** dal cannot ask den for its vote, and ash's vote does not count alone, since ash has restarted.

**Why that is right.** In another run, ash loses touch with dal, votes it out with den's help, acknowledges writes alone, and then returns on the same old disk. ash and dal cannot tell the two runs apart without den. To elect dal would lose those writes.

ash could pass on dal's request and den's answer. But no process relays messages, and [the fault model](../docs/guarantees.md#what-the-network-must-do) asks that each can reach every other, so that would be a new feature. It would not help if ash died.
The cut and the old disk are two faults that last together, and the first had made ash indispensable. The guarantees [list that refusal](../docs/guarantees.md#when-writes-are-refused), provided that status names the site beforehand.

**Test.** `TestTheStatusNamesALeaderWhosePeerCannotReachTheOnlyWitness` takes the same course on today's code. Status names ash beforehand, nothing is answered while the cut lasts, and writes resume without an operator once it heals.

Index: old disks | seed 9528214 stopped writes for 15 s, and why that refusal is right
