# Twins: two sites in one region

**The problem.** At the last site one machine was fatal. Its log's disk had the only copy of the latest writes, and most bugs in `holdout recover` grew from that.
The aim was that any one machine of the last region can die, freeze or lose its disk, with no write lost, no operator, and a pause of under 2 s.

## Three shapes

These were compared by reading, and only the first was built.

| option | what it needs | hazard |
|---|---|---|
| A second whole site in the region | A label, and new rules in the voting core | None that is new outside the core |
| A second log over the same stores | The same rules, a new kind of process, and stores that choose a log | Two votes would rest on one set of disks. A learner that has just taken a snapshot could put the voter's only stores out of service |
| A mirror of the log's disk | Its own fencing and catching up, outside the model | Two disks would have one id, and a voter grants a repeated vote to the same id. Both could win one term |

## The simple rules lose writes

The first guess was that twins need no new rule, since the core already handles two sites. A prototype ran five stories with two sites 1 ms apart. Each figure counts the tellings that went wrong.

| story | as any two sites | with the six rules |
|---|---|---|
| Both lose power, and one stays down. Writes should resume | 6 of 6 | 0 of 6 |
| Both return on disks that are 40 or 70 ms old. No leader may lack a released write | 7 of 20 | 0 of 20 |
| A far site has returned, and the twins die together. Writes should resume | 5 of 5 | 0 of 5 |
| The same after 300 ms of lost appends. The far site should have every write | 5 of 5 | 0 of 5 |
| Two of three witnesses die at once. Writes should resume | 0 of 3 | **3 of 3** |

The last row is the price. It is the design that [marking-every-batch](marking-every-batch.md) rejected for all clusters, for its latency and its need of witnesses. A last site pays both already, so twins lose nothing against one.
[The protocol](../docs/protocol.md#twins) lists the rules. `internal/lab/mutants/twins_test.go` takes each out, and names the story that then fails.

## Decisions beyond the prototype

The prototype had one fixed pair, in a global variable, and enforced one vote for a region only when twins grew to three.

- **The weight is in the membership.** Counting by the layout would let two hosts with different labels disagree on what a quorum is. With a flag in each half, a change of labels is an ordinary joint change.
  The model needed the same step: with a fixed pair it could not express a relabelling at all.
- **One function chooses who may vote together** (`Regions.Voting`). Founding, the replacement of a twin, and relabelling all call it, for any number of regions and of sites in one.
- **Founders follow the labels.** The alternative was to found with everybody, and let the first leader vote twins out. That has one path fewer, but twins would be a majority for the cluster's first moments.
- **A relabelling waits until those who stay are current,** as a drain does. The replacement of a twin cannot wait, and needs no such test, since the newcomer has just earned its seat.
- **Another region comes before a twin.** With one voter left, taking its own twin first would cost a second change a moment later, and leave the region's loss fatal meanwhile.
- **With one witness, twins vote as any two sites.** A panel of one with two votes would make that witness the single fatal machine.

## What the prototype had missed

- **The lead never moved for speed beside a standby.** A leader waits while a healthy site without a vote is about to get one, and a standby looks so for ever. This was found by reading, and `standby_holds_up_no_move_of_the_lead` shows it.
- **The replacement of a twin counted as a shrink.** The status would then have named the newcomer as a voter before that site knew it, and "can lose" would have forgotten that it still needed the old half.
- **Twins had two votes on the log's time.** Two sites with one source of time are half of four places. They now count as one. The leader's own twin is still asked and tied to the log's time, because it is the likeliest next leader, but its answers confirm nothing.

## What a wider search found

The usual 400 random runs passed. The next 8,000, with 14,741 old or empty disks, lost no write, but two stopped for no good reason.

- **Seed 5563: leaders without a lease, for ever.** One witness had lost its disk, and another had restarted. An answer from any disk rules out a fence, and a candidate counted it so, but a leader counted only seated disks.
  Each election was won, and no heartbeat was ever enough. A last site had hidden the difference, since it lets new disks stand in. The leader now counts that answer too, if it is as recent as the others.
- **Seed 4658: a sound standby beside a voter that could not outlive the leader.** The voter's links to two witnesses were cut. The policy saw no gain in dropping it, because it is shown no standby's seat.
  Showing it every choice of twins would double its search for each region. So the core compares the two twins itself, and swaps them if the standby has been strictly better for 5 s. That also replaces a voter whose store is dead.

With both fixes all 8,400 pass: `go test ./internal/lab/votingsim -run WithTwins -seeds 8400`.

## Wrong guesses

- The first story of two old disks used backups that were 70 and 120 ms old, and passed even without the panel's second vote. An ordinary marker trails by about one heartbeat, so it had already caught those. At 25 and 40 ms the mutant is caught.
- The only failure in the first 400 random runs was the schedule's own. It killed the last witness before the twin had its seat, which is a stated limit of a last site.

## What `holdout recover` must know

Nothing of its own. It asks the last known membership whether the hosts that it has not reached, with any one more, could be a quorum, and the weight is part of that membership.
So a recovery that reaches both twins and one witness is not called fenced, and one that reaches two witnesses is. Tests of the command hold both.

## What is still refused

- The twins' region dies during the change that replaces one of them. Growth from one site has the same window.
- The only voter dies before its twin has a seat. That window is now [about 2 s](fewer-needless-stops.md).
- Most of the panel loses its disks at once. A last site lets new disks stand in, because every quorum includes that site. No one twin is in every quorum.

Index: who is in charge | two sites in one region: the simple rules that lose writes, and the six that do not
