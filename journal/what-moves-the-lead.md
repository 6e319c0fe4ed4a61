# Three faults in what moves the lead

Runs on real programs showed a lead that moved too late, twice, and one that moved for nothing. A model made every run here, on two to four cores of a virtual machine whose host took 7 to 35% of them. No answer was wrong.

## A link that has just carried more is no slow start

[A reading had to stand for 3 s](min-link-rate.md), in case TCP was still opening its window. So when the leader's links to the other sites fell to 3 Mbit/s under 10,000 writes a second, the lead moved after 4.6 s, and writes waited 3.5 s.

| option | verdict |
|---|---|
| Trust a reading at once if it is far under the minimum | A slow start begins there too. `TestAWindowThatOpensVerySlowlyIsNotTakenForAThinLink` has readings under 3 Mbit/s for seconds. |
| Trust it once writes have waited for a second | They wait just as long for a new leader's connections, and a move would start that over. |
| **Trust it if the same connection has just delivered more** | Chosen. Its window was open, so the link has changed. |

The leader keeps each follower's rate of acknowledged bytes for the last two seconds of its own term. A limit that is a fifth under that counts after 0.2 s, on two conditions.

- **Writes wait for those links.** Otherwise there is time to see whether the link stays thin, and a dip at one follower would move the lead.
- **Neither end loses a quarter of its time.** A host that takes cores makes its links [look thin](where-the-time-goes.md).

The first version hastened only the readings of the links that had fallen. A leader of two sites then dropped its follower, since its links to the entry points, which show that the fault is its own, still waited for 3 s. All of its readings now count sooner.

In three runs since, the leader gave way after 1.7, 1.7 and 2.1 s, and the slowest write took 1.7, **2.4** and 1.7 s. In the second, its successor was too far behind for a handover, and the median write of the whole run took 0.4 s. So the aim of 2 s is met only just, and not on busy cores.

**One test was reversed.** `connections_that_speed_up_move_no_lead` had let an established leader's links fall, and demanded that nothing move, which is the fault itself. Its rates and limits now apply to a load that has just begun, and to a new leader. An independent model checked that both are as strict.

**The price.** If all links between sites fall at once, the followers' readings still wait for 3 s. The lead can then make one move that gains nothing, as it did before there was a minimum.

## Starved sites are compared by the time that they have left

A leader of two sites ran for 10 ms in every 100, and kept the lead in three runs of seven. Writes then waited 3.8 to 7.5 s. A build that printed each survey showed why.
The leader had lost 70 to 80% of its time, and the follower 20 to 35%, to the host of the whole machine. [The rule](slow-parts.md#cores) asked for a site that lost under a quarter as much as the leader.

Lost time is the wrong scale, since the follower still ran three times as much. The lead now moves if some site runs twice as much. That is stricter than before for a leader that loses under 57%, which is where most of [the needless moves](burst-on-separate-machines.md) began.

The surveys showed a second cause. A starved leader's links sometimes read as having too little to spare. That reason was tried first, and it waits for 5 s. Starvation is now tried before it.

Afterwards the lead moved in four runs of four, and the slowest write took 1.5 s. The host may have been calmer by then. If no other site has cores to spare, the lead still stays, and an independent model saw that on five overloaded cores.

We had guessed that the handover gave up, since it then rests for 5 s. The history had no such event.

## Stores that trail are no hole

Under overload, writes go at the pace of the quickest stores, 0.75 s ahead of them. The leader's own stores also serve its reads, so they are the likeliest to trail. At 1.2 s behind they counted as a hole.

Four cores cannot make the stores the limit by load alone. So one store of the leader shared a core with 15 busy loops, under 110,000 writes a second. The lead moved because "its copy has a hole", while that store served, applied about 50 entries a second, and was 1.2 to 1.4 s behind.
We have no log of the [runs on 32 cores](leaders-path.md#the-gates-which-are-all-missed), so it is an inference that they had the same cause.

No write waits for such a store, since another site answers for it from 0.25 s on. The leader's stores now count as a hole only if one fails, if they apply nothing for 1.2 s, or if they pass the lag bound. A successor must still be within 1.2 s.
In the one run since, the lead left that site for its starvation, and not for a hole.

Index: availability | a fall of the leader's links counts sooner, starved sites are compared by the time left, and trailing stores move no lead
