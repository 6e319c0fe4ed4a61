# A flood must not cost a copy

This is the rule of release 1.0.0. It was not enough, and [bug-flood-costs-copies](bug-flood-costs-copies.md) has the present one.

## The problem

The [placement policy](one-policy.md) serves the demand first and keeps copies second, and the demand was what the gateways were offered. Two defects followed from the rules around it.

- **A flood took five voters to one.** Any client that offered more than the links carry made every link look too thin, and after 6 s one site voted alone. Retries counted as offers, which added up to 45%.
  So one bad batch job could leave every new payment with a single copy.
- **A leader on thin links shrank onto itself** ([finding 17](independent-check.md)). At two sites, the link to the other site became thin first. The rule for a voter that holds up writes dropped that site after 1.2 s.
  When the leader's other links followed a second later, nobody could catch up with it any more, so nobody could take over.

Both have one root. Lag behind a full link was held against the follower, although a full link may equally be the fault of the clients or of the leader.

## The options

We reasoned about the first five and built only the last.

| option | verdict |
|---|---|
| Never give up a copy for throughput | One thin link between the last two sites would then refuse nearly all payments for as long as it lasts. That is a failure, and one site can serve them all. |
| Wait longer before giving one up | A flood can last as long as a fault does, and a fault must be worked around within 15 s. |
| Let the operator declare the peak | It is exact, but it is one more setting, and its default would be wrong for somebody. |
| Take the highest rate served in the last minutes | One burst would count against the idle links between followers for all that time, and cost a copy at three sites. |
| Keep the offered rate for choosing the leader, and add a second figure for seats | Two figures, and the gateway's count of offers stays. |
| **The demand is what was served while nobody waited** | Chosen. |

## The rule

**A link can become too thin, but no load can make it so.** The leader counts the bytes of light entries that it releases. While writes are held up, that figure hardly falls, and it rises only to nine tenths of what is served.
A voter keeps its seat while its link carries nine tenths of the figure. The gateways no longer count offers, and the leader no longer prices them.

**While the links are the limit, the leader slows down to the thinnest one.** It used to wait only for a majority. Under a long flood a link that was a little thinner than the others then fell behind, and its site was dropped.

**Lag behind such a link costs no seat**, short of the 5 s that promise 1 needs. The policy decides. It gives up a voter after 1.5 s if that voter's other links are worse than the leader's, and otherwise after 3.5 s, in which the leader's other links may turn out to be thin too.

**The lead still moves for a load that has never been served.** A leader whose links went thin at night sees a demand that they just carry. So the policy also prefers a leader whose links have a quarter to spare.

## What went wrong on the way

| found by | what was wrong | the fix |
|---|---|---|
| our first drill for the flood | It passed on the old code too. Its pools had too few connections to fill the links | It has the storm's connections, and few reads |
| `thin_leader_of_two_is_found_out_late` | A voter that was being dropped was still excused for its lag, so the panel was never asked to commit the change | Only a voter that is to stay is excused |
| `storm/links-of-5` | No copy was lost, but the lead moved every 6 s. A trial of 20 ms cannot tell a link with a tenth to spare from one with a quarter | A trial passes a link only at 1.6 times the need |
| `laggard/one-by-one-of-2` | The leader took 2.2 s to notice its other thin links. Its stalled gateways sent nothing, and an idle link was tried only every 3 s | While one link is full, the others are tried three times a second |
| the same drill | The sound site was dropped after 1.5 s. Its stores had fallen behind with the link, so it looked like a worse leader | Only links and disks count as evidence |
| the outsider's `choke2`, seed 333, with TLS | With all of the above in place, a leader still dropped the sound site after 1.2 s, and an entry point had no write for 18 s. The meter counted bytes above TLS, which gives up a record of 16 KiB only when it is whole. On a link of 0.2 Mbit/s that takes over 0.65 s, so the limit showed too late. Finding 17 had TLS too | Bytes are counted beneath TLS |

## The results

`holdout drill storm/links-of-5 storm/links-of-2 --short`, on an 8-core virtual machine, offers ten times the usual 5,000 writes a second for 15 s, to links that carry one and a half times.

| | before | now |
|---|---|---|
| five sites | one voter after 10 s, and two changes of leader | five voters, and no change of leader |
| two sites | one voter after 4 s, and one change of leader | two voters, and no change of leader |

With TLS, the outsider's `choke2` passes with seeds 322 and 333. Under its load we also throttled the leader of two sites to 0.2 Mbit/s 32 times, in half of them one link after another. Writes paused for 0.9 to 4.1 s.

The stories `flood_costs_no_copy` and `thin_links_of_two_come_one_by_one` failed in all of their 4 and 15 tellings on the old rules. The voting simulator is told the clients' usual load, so the estimate itself is tested only by its unit test, the whole-system simulation and the drills.

## What it costs, and where it stops

- If the link between the last two sites becomes a trickle and nothing shows whose fault that is, the timers let writes stall for about 4.2 s, where it used to be 1.3 s.
- If the leader's other links follow more than about 3 s after the first, it has dropped the other site by then. It then serves what its links carry, and what was already under way must cross first.
  On links of 0.2 Mbit/s, under the outsider's load, that took 7.6 s in the one run that we made.
- A load that the links to a majority carry is served. A site whose own link does not carry it falls behind and loses its vote, flood or not. That can leave two voters, but never one.
- When one follower's links become thin, the lead may move needlessly, since a rival's link to that follower is tried a moment later than the leader's. That costs a handover, and sometimes one back.
- A load that grows beyond every link is refused in part, for good. Nothing gives up copies for it unless an operator drains sites.

Index: speed, in the order of the work | why the demand is what was served, so that no flood costs a copy; and a leader that shrank onto its thin links
