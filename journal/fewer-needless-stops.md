# Fewer needless stops

Three refusals were looked at in which no data is in danger. Two are narrowed, and one is left.

## The last site restarts while a witness is away

**The problem.** The documents said that this needs two failures to overlap. But a witness loses its seat only while there is a leader, so one that dies at any time during the site's outage blocks the restart.
The reason was [the fence](bug-old-disk-second-leader.md): a forced recovery might have told the site and that witness, and the site might since have gone back to an old disk.

**The fix** is to narrow what a fence is. Beside three witnesses or more, only most of the panel counts as one. Two witnesses that have not restarted then rule a recovery out.

| variant | result in Spin, with a forced recovery and an old disk |
|---|---|
| The voters fear less, and `holdout recover` calls the same things a fence as before (`NO_PANEL_IN_FENCE`, searched for twins) | a stale read |
| Both change | no error in 98,040 states, nor in the changes into and out of that membership |

So the voters and the command must change together. Going by the active format was considered, but a gateway confirms reads with the same test, and the command judges voters that it cannot reach, whose format it cannot know.
The rule is therefore a flag in the membership, which a leader sets in format 7. Both read it there.

**The price:** a recovery that reaches only the last site and one witness now "may not stay fenced". A witness that restarts while another is away still stops writes.

## A follower that paused for a second

**The problem.** At two sites a pause of 800 ms costs the follower its seat. If the leader dies during the 5 s of probation that follow, writes stop, although the follower has every write.
A shorter probation needs no new proof, since the model allows any change at any time. The question was what it costs in damping.

| rule, while one site votes alone | result |
|---|---|
| 1 s for any site that was dropped for its first silence in the last 5 s | `link_flaps_every_3_s` and `whole_site_flaps` failed: a link that is down for 3 s and up for 3 s cost a second drop, or a third change of leader |
| The same, if that silence lasted 2 s at most | every story passes |

The second is kept. A relapse takes 10 s, as before. A twin that was never dropped gets the short probation too, because a new leader starts every probation again: its region's second vote took up to 7 s, and now takes under 2.5.

## A log that only crashed: not done

At two or three sites, if one voter is down and another's process crashes and restarts, writes stop. The restarted one is the only link to the last quorum, and nothing on its disk shows that the disk is current.
A crash is not a power cut, so something outside the process could remember the last synced write. These were considered, and none was built or modelled.

| memory | what goes wrong |
|---|---|
| A file in `/run`, or shared memory with a name | The disk runs on another machine for a while, and acknowledges writes there. Its old copy then returns to the first machine, and matches what that one remembers. It is believed, and the writes are lost |
| A page that a small parent process holds, which restarts the log at once | No counter-example is known, provided that the parent forgets as soon as a restart fails. But it needs a supervisor in every deployment, and a restored snapshot of the whole machine brings the parent back too |

Until the second has been modelled with such snapshots, the refusal stays. `holdout vouch` ends it.

Index: who is in charge | a restart of the last site beside an absent witness, a short probation, and the crash that still stops two sites
