# A forced recovery under wrong clocks

An independent review killed three sites of the demo, put some survivors' clocks wrong, and forced a recovery. Two clocks of five that were ahead, raced or crawled moved no deadline. It found two bugs.

| how it showed | cause | fix | test |
|---|---|---|---|
| Three clocks were set 2 h ahead, and every hold expired at the recovery. An election would have ignored the setting | A recovery opens each server anew, and each began a new stopwatch. So none had run through the outage, and the time of day measured it | The stopwatch belongs to the process *(format 6)* | `TestARecoveryIsMeasuredByTheClocksThatRanThroughIt` |
| With survivors' clocks set back, and so standing still, `recover` said that a dead site leads | A follower's or a gateway's word of a leader lapsed by its own clock alone | In the status it also lapses after 3 s of the process's timers | `TestAProcessWhoseClockStandsStillNamesNoDeadLeader` |

**Cost.** None.

## The attempt to break it

A second review read both fixes. Only the words of status depend on the 3 s, and a leader's heartbeats reach each site every 60 ms whatever the settings. It found no way for a stopwatch from an earlier era to end anything early.

It took up what had been left. **A site whose clock stands still cannot lead, yet `recover` would found an era there,** even by its own choice among equal logs. The old voters were then fenced, and writes still refused.
A log now says in its status that its clock has stood for a second. `recover` prefers an equal log whose clock runs, and otherwise refuses with the remedy, before it changes anything.
`TestNoEraIsFoundedWhereTheClockStandsStill` fails without that, and `TestARecoveryBesideAClockThatStandsStill` shows that writes resume from another site.

A clock that stops after the plan has been shown is not noticed. `recover` then says that writes are still refused.

A third review read that refusal, and found no hole: a still clock breaks only a tie, so no log with more writes is passed over for it.

Index: time | clocks that were set ahead ended every hold at a recovery, and one that stood still barred it
