# Splitting the voting core

**The problem.** `voting.Node` had 258 methods in 28 files. Thirty packages imported `voting`, and about ten wanted only log positions. Nine functions compared two histories, and six files called into Raft.

| part | what it has | how it is tested |
|---|---|---|
| `logpos` | terms, positions, lineages, and `History.Compare` | against looking the entry up in a whole log |
| `voting/quorum` | sets of hosts, a voting set's arithmetic, regions | against trying every earlier quorum and every fence |
| `voting/linkstat` | silences, round trips, losses and flaps of one link | through the node, whose tests of links are unchanged in what they assert |
| `voting/raft.go` | every call into Raft | the simulator |

The traces of 240 seeds, 40 of each kind of schedule and a quarter with every message, were identical before and after.

## One comparison

`History.Compare` says whether a position is contained, ahead, diverged or unknown. A history is a log's end, with its lineage if that is known. The older functions remain as one-line questions to it, since each names what its caller wants to know.

One unification was rejected. With a lineage, a position beyond the end is only "ahead", even if its term shows that the log can never have it.
Calling that "diverged" would be true, but a site that is contradicted votes for nobody, while one that is merely behind votes for a log that has the entry. That would have changed behaviour in a commit that promised not to.

## Raft refuses a change silently

Raft turns a change of membership that it will not accept into an empty entry, and returns no error. The leader would then wait for ever. Matching the text of Raft's log message would break with an upgrade, so the leader checks the type of the entry that it writes.
The mutant that proposes two changes at once used to end in a stall, and now ends in that assertion.

## What the tests cost

The simulator's profile is flat. Allocation is a quarter of it, and much of that is inside Raft.

| change | gain by itself |
|---|---|
| The mutants' test no longer tells each story again on the whole core, which the simulator's test does anyway | 33 core-seconds |
| No closure for a message whose receiver is not paused, and one allocation for a probe's links | 5 to 9% of 300 seeds, in two runs each |
| Collecting garbage at 300% instead of 1000%, so that the heap fits a cache | none: 5 to 9% slower |
| Building with profile-guided optimization | 7 to 12%; not kept, since it needs a stored profile that goes stale, and a second build of every package |

Index: who is in charge | splitting the voting core, one comparison of two histories, and what its tests cost
