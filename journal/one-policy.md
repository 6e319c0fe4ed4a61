# One function for who leads and who votes

## The problem

The rules for bad links had grown one chaos run at a time: a leader that was *jammed* dropped nobody, ballast showed which end of a link was thin, the third leader of a round *stayed*, and a ranked list
of reasons moved the lead. All of them asked whether writes were flowing now. None asked whether they would flow after the next loss.

So one cut link between two followers of three changed nothing, and the leader's death 30 s later stopped writes until the link was mended, with two voters and three witnesses alive.
A voter with round trips of 700 ms kept its seat, though it could take no part in an election, and the status said "can lose 2 more". A witness with a slow disk did the same. Taking a site back could lower what the cluster survived.
The simulator had hidden all this, because it repaired each brown-out before the next failure.

## What we chose

[`placement.Advise`](../internal/voting/policy/advise.go) scores an arrangement by the demand that it serves, the further losses that it survives, and latency. [The protocol](../docs/protocol.md#who-leads-and-who-votes) has the rules. These were the decisions.

**The core does not import the policy.** It is handed a function, and treats the answer as advice. That let us test the claim that no answer can break a promise: `RunBadPolicySeed` runs chaos under random advice.
The rules that keep promise 1 stayed in the core (silence, the lag bound, full logs), and so did the drop of a dead peer, so a failover waits for no advice.

**The score looks one loss ahead, and "can lose N" plays that out.** A full game tree inside the score would have to run under the core's lock ten times a second. After each loss the cluster rearranges itself,
so the next loss is the only one that the present arrangement decides. We did not build the full tree. The twin checks the first further loss exhaustively, and random schedules check the deeper ones.

**Reaching a quorum is not enough to be elected.** A site that reaches no quorum may have the longest log, and then it refuses its vote for ever. So a loss counts as survived only if some group remains
after striking off, again and again, each site that cannot win among the rest.

**Damping is in time alone.** The old code credited a rival only with links that had been up for 5 s. Carried over, that makes a link which flaps every 3 s look cut for good, and costs a copy at three sites.
Now the function sees the links as they are, and the core acts on advice that has stood without a break.

**Two sites on a thin link** look the same from either end, and either could serve alone. The tie goes to the one whose links to the entry points would carry the log, since others could then catch up with it. That was the ballast's job.

**Demand comes before copies.** If every link between sites is too thin, one site ends up voting alone. An operator might prefer refusals to a single copy. We have not made that a setting. The wait is 1.5 s for each copy given up,
so a short burst costs nothing, but 6 s of demand above every link's capacity took five voters to one. [That was wrong, and has been changed](floods-and-copies.md).

## What the tests found

| found by | what was wrong | the fix |
|---|---|---|
| the twin, at three sites with no witness | A dead store cost its site the vote, which left two sites that could not lose the top-ranked one | The policy says whether a site with a hole can be spared |
| the leader's word, seed 107 | That advice was taken at once. In the half second after a death the links to the dead site go quiet one by one, the third site looked dispensable, and the change could never finish | It too must have stood for a while |
| the twin, at two sites | Writes were admitted in front of the last step of a change, since only the incoming half was asked whether its links were full | Both halves are asked |
| `rule10_witness_forgets_its_marker` | The leader resigned for a rival after its marker had passed that rival's log, so nobody could be elected | No marker runs ahead while a rival is awaited, and a leader whose marker has does not resign |
| `link_flaps_at_other_periods` | A site was taken back if it happened to be wanted at the instant that its probation ended: 8 changes in 2 minutes | It must be wanted throughout |
| the whole system, with 20% of packets lost | TCP loses no probe, it only delays some. With "lost" as later than 500 ms, and a limit of a third, the link passed for sound, and a failover over it took 10.4 s | Late is 300 ms above the quickest, the limit is a fifth, and a peak falls slowly |
| the whole system, with a witness that syncs in 300 ms | A write's wait for the sync before it was counted too. The disk measured 300 to 600 ms, and so was counted on by the status, and then unseated | Only the sync is timed, and "can lose N" leaves a margin |
| 100,000 seeds, with faults left in place | A follower that missed one heartbeat told the others that it did not hear the leader. With 1% of messages lost, that broke the advice every few seconds, and a drop took 14 s | Only an election reckons without an overdue leader |
| the same | Leaders resigned in turn, every 0.7 s, for a rival that looked best and could not be elected | A leader resigns for a rival only once it has released something |
| seeds with operators | The lead went back and forth with a site that alone knew of its retirement. No term was long enough to drop a silent voter, which broke the lag bound | A site says that it is retiring, and a silent voter's lag outlasts a term |
| lasting faults, seed 29474 | After four faults and two losses, the only site that reached every entry point had its quorum over a thin link and a lossy one. "Can lose N" assumed that it would get a change through them | It no longer assumes that. The cluster itself still tries, since demand comes first, and in that seed writes then stalled |
| lasting faults, seed 808 | Two candidates on either side of a slow link outbid each other for 33 terms | A candidate that is outbid waits a random time |
| an outside check, with round trips of 400 ms between two followers of three | One was dropped while the new delay looked like loss, and then taken back. The policy allowed 500 ms and the status only 400, so "can lose" fell from 1 to 0 | The links of a site without a seat need the status's margin |

After those fixes, 100,000 plain seeds and 30,000 with operators passed, as did all 1,096 single faults of the enumeration. Eight more were skipped: a slow disk at a host without which there is no quorum.
They are now judged too, and one of them found a bug. At two sites with no witness, the leader resigned because of the top-ranked site's slow disk, and no election could be won while each sync took 5 s. It now waits for that disk.
Of 10,000 seeds with random advice one ends refusing, rightly, and the judge has no excuse for it: in seed 4522 the advice leaves one voter with no witness, which then goes back to an old disk.

## What it cost

A failover takes as long as before. Over 5,000 seeds, the median pause after the leader's death at five, four, three and two sites was 0.57, 0.53, 0.58 and 0.82 s before, and is 0.54, 0.56, 0.56 and 0.84 s now.
The worst was 2.1 s, and is 3.4 s, in a run in which a slow link is still in place. Those figures include the clients' own gaps, and a quarter of the runs have a long election timeout.

We expected less code, and were wrong. The voting core is as long as it was, about 5,100 lines, since gathering the survey takes as much as the special cases did. The policy adds 500 lines, and [measuring the links](measuring-links.md) adds
about 370 more than the code that it replaced. [The later rule for floods](floods-and-copies.md) took the count of offers out of the gateway, and still added about 80 lines. What shrank is the number of rules, and the table of limits, from nine rows on bad links to two. In the simulator the policy takes about 7% of the time.

Eight stories had scripted what a leader measured ("ballast takes 1 s to leave"). They now throttle the simulator's links instead. The simulator reads a link's capacity off the fake link, 250 to 500 ms late, so it tests
the policy and not the meter. The whole-system simulation and the drills test both.

Index: who is in charge | one function for who leads and who votes, in place of a rule for each kind of bad link
