# The model without clocks

The old-disk model assumed that a candidacy lapses before a promise that was made after it began. With that assumption taken out, Spin found two
conflicting commits. So a frozen candidate and one old disk could lose a write, although the README said that clocks could not. The remedy was to be
tickets for votes, and a quorum's confirmation for reads. We modelled both before they were built.

## The first rule for tickets was not enough

The first rule was that a pre-vote's reply carries the voter's start nonce and a count of the heartbeats that it has heeded, and that a vote is granted only
if both are unchanged. A quick patch of the old model passed at three sites, and at two with three witnesses. Writing the argument down showed three gaps, and
the new model confirms each.

1. **Being elected also clears a suspect, and needs no heartbeat.** At five sites, V votes for C in term 2, goes back to an old disk, and wins term 1 with
   three other votes. One of those three still holds a good ticket, and completes C's quorum together with the vote that V has forgotten. So the count must
   move with every vote too (`NO_COUNT_OF_VOTES`).
2. **A ticket that arrives after the vote has opened is worthless.** It may have been issued after the forgotten vote and after the heartbeat that it should
   have noticed. So a round uses only the tickets that it was opened with (`NO_FROZEN_TICKETS`).
3. **A leader heeds no heartbeat, but counts itself in every round.** So it must issue no ticket (`NO_COUNT_OF_LEADING`).

All three need a quorum of at least three hosts. At three sites the forgotten vote and the candidate's own have already won, so tickets decide nothing.
The sizes that had passed were the wrong ones to trust.

A handover has no pre-vote, and so no tickets. The options were to add a pre-vote, which costs a round trip of the 200 ms allowed; to have the old leader
collect tickets, which its own last heartbeats would void; or to need none. **We need none**, for the one term that follows a resignation of which the candidate knew
when it stood. Only a leader or candidate of an earlier term can clear a suspect behind a candidate's back. The last such leader has stopped, and its election fences
all before it. Both halves of the condition are needed (`NO_HANDOVER_TO_NEXT_TERM_ONLY`, `NO_RESIGNATION_BEFORE_STANDING`).

## Cheaper reads

A confirmed read at nyc takes 18 ms longer than a leased one, so we looked for a smaller set to ask. Without a clock, a read must hear from some member of *every*
set that could go on writing without the others. Nothing below beats that.

| idea | result |
|---|---|
| Count the leader's own answer | Safe, and used. It is a host's word like any other |
| Ask a set that blocks every election, rather than a quorum | The number of seats is odd, so the two are the same, except at the last site, which blocks by itself. That would save 2 ms at one entry point. It is safe within an era, but a last site is fenced after a forced recovery only by its witnesses, and Spin finds the stale read (`NO_PANEL_IN_READS`) |
| Ask only the leader and the entry point's own witness | Stale reads: the others elect a leader without both (`NO_QUORUM_IN_READS`). It would be safe if every election needed every witness, and then one dead witness would stop all failovers |
| Block only the sets that can *release* a write, which at two sites is both | No gain. The other site shrinks the voting set with the panel, and then releases alone. Argued, not searched |
| Use a round that was sent before the read arrived | Stale reads (`NO_ROUND_AFTER_ARRIVAL`) |
| Remember the membership from an earlier answer, or only its new half | Stale reads (`NO_MEMBERSHIP_IN_ANSWER`, `NO_OLD_HALF_IN_READS`) |

## Making five sites fit

The old model needed 15.6M states for four sites and a witness, with no tickets and no reads, and was not run at five. It also let a host go back only once, and a leader
that had stepped down sent nothing more.

Our first rewrite made leaders and candidacies outlive their hosts, sorted interchangeable hosts, and gave up runs with a hopeless candidacy. We expected it to be
far smaller, and it was far larger: three sites and three terms had not finished at 3.7M states, where the old model had 253,083. Three things multiplied each other.

- **A second candidacy for one term** was never hopeless, because the host that goes back might always vote again. It is now a question that is asked in every state, and has no state of its own.
- **Each host remembered which late reads it had confirmed.** Nothing that later terms do can help a stale read, so all confirmations can come at one moment.
- **The host that goes back had every possible old disk.** Since it can go back again at any moment, its disk does not matter until it stands or a leader sees its nonce. It now keeps nothing until then.

| size, two terms unless stated | old model | first rewrite | now |
|---|--:|--:|--:|
| three sites, three terms | 253,083 | over 3.7M | 22,079 |
| two sites, three witnesses | 1,321,592 | 2,436,672 | 22,736 |
| four sites, one witness | 15,623,182 | over 3.3M | 23,644 |
| five sites | | over 2.7M | 7,562 |
| two sites to three | 12,472,913 | over 3.1M | 613,625 |
| a new panel | 6,089,523 | over 2.9M | 557,573 |

Each of these steps rests on an argument, and a wrong one would hide a flaw. Our guard is that every rule that the old model needed, and that still exists, is needed in the new one too.

## A rule that nobody had written down

For two sites growing to three, with three terms, the search failed after 27M states. The model had let every site, leaders included, act on a change as soon as *any* term had committed it.
A deposed leader could then learn from the third term that its own last change was committed, and count confirmations under the new membership alone, although the second term had been elected under the old one.
The code was right, since a leader ignores gossip about commits, but nothing said that reads depend on it. The model now has the rule, and its removal (`NO_OWN_COMMITS_ONLY`).

The failure also showed that the argument for reads without state had been wrong as first written: a later term *could* help a stale read. It was seen only because the host that goes back does keep its confirmation.

## A limit that it found

After a forced recovery the old voters "are fenced" if they are no quorum without the hosts that have entered the new era. If one of those hosts later goes back to a disk from
before, it has not heard of the era, and answers the old leader again. Suspicion does not help, since the new era was founded by no quorum. `TestOldDiskCanBreakTheFenceOfAnEra` keeps the run.

## False alarms and traps

- Conflicting commits at four and five sites, at first, because the model let a leader that had resigned start a round of heartbeats, and echo it once its successor had won.
- A hidden variable named `t` compiles without a warning, and is then a pointer inside `pan`. The only symptom is an invalid array index.

Index: how it is tested | modelling tickets and confirmed reads: a hole in the first rules, and cheaper reads that are not safe
