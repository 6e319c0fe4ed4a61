# A forced recovery under wrong clocks

An independent review killed three sites of the demo, put some survivors' clocks wrong, and forced a recovery. Two clocks of five that were ahead, raced or crawled moved no deadline. It found two bugs.

| how it showed | cause | fix | test |
|---|---|---|---|
| Three clocks were set 2 h ahead, and every hold expired at the recovery. An election would have ignored the setting | A recovery opens each server anew, and each began a new stopwatch. So none had run through the outage, and the time of day measured it | The stopwatch belongs to the process *(format 6)* | `TestARecoveryIsMeasuredByTheClocksThatRanThroughIt` |
| With survivors' clocks set back, and so standing still, `recover` said that a dead site leads | A follower's or a gateway's word of a leader lapsed by its own clock alone | In the status it also lapses after 3 s of the process's timers | `TestAProcessWhoseClockStandsStillNamesNoDeadLeader` |

**Cost.** None.

**What is left.** A site whose clock stands still is as good as dead, and so cannot lead the era that it founds: `recover` then says that writes are still refused. Set its clock right first, or recover from another site.

## The attempt to break it

None yet.
