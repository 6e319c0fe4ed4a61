# Hosts that come and go, drains and planned stops

## Who remembers a retirement

The layout spreads by gossip, so two sites can hold different versions for as long as a cut lasts.

- **The layout decides who counts.** Then two leaders could count different quorums. Never built.
- **The layout asks, and each leader acts on its own.** Safe, but a leader with an older layout takes a retired host back. This is the mutant "the membership
  remembers a retirement": the judge caught a retired witness seated again.
- **Chosen:** the leader copies the layout's wish into the membership, where it only grows. Drains live there too. A host that the layout does not list is
  merely silent, so a lagging layout costs time and nothing else.

A place leaves the layout in two steps, because its vote may be needed to vote it out: the top-ranked of two sites with no witness is a quorum, and the other is not.

## A chosen leader

The first version had every handover pin its successor, by a flag in the takeover message. That broke the story in which the lead is put in the
wrong place and must find its way back, which showed that these are two wishes. Now the command hands over, and then tells the new leader to stay.
The pin ends with the term. One in the membership would survive elections, but would need a rule for moving *back* to a site that has just failed.

## Should a stopping site be voted out?

The guess was never: a restart takes less than the 1.5 s after which a site is dropped. But it comes back as a suspect. If one of the other two dies
in that moment, it is the only link to the dead one, and writes stop until that one returns (`planned_stop_and_then_a_failure`; without the rule, no write for 10 s).

| voters | a stopping site | why |
|---|---|---|
| 5, 4 | keeps its seat | the rest withstand another loss |
| 3 | is voted out first | two sites and the panel withstand one; writes still have two copies |
| 2 | keeps its seat, and writes wait up to 1.2 s | voting it out would leave one copy for the 5 s of its probation. `holdout drain` is there for whoever prefers that |
| 2, and the other is no quorum without it | is voted out first | nobody could do it afterwards |

Making way is a call of its own, not part of the end of `Run`. It began there, and would have turned every failover in the log's tests into a handover.

## Vouching

The operator's word only lifts the suspicion; what remains is plain Raft, so a true word cannot lose a write. It is tied to the nonce of one start and
kept in memory, since anything on the disk would come back with a snapshot. Status names only the suspects that block an election, not all that restarted.

## A stalled leader was waited for twice

At two sites a leader whose disk stalled handed over after 1.2 s, and its successor then gave it 1.2 s of its own: a pause of 2.83 s in the story `disk_stalls`. A heartbeat's
reply now says how long the sender's disk has been waiting, which a new leader counts until that site has synced an entry of its term. The pause is 1.66 s.
On real processes the worst wait fell from 2.78 s to 1.61 s (`holdout drill disks/stalled --seed 1 --writes 2000 --reads 4000 --accounts 10000`; the first figure is from an earlier run, under more load).

A throttled leader has been seen to cost two changes of leader. Three runs of `holdout drill laggard/leader --writes 2000 --reads 4000` each had one, so nothing was changed.

Index: who is in charge | hosts that come and go, drains, planned stops and vouching
