# Without a leader, the term in status can fall

**Fixed as it was seen. A remainder is open,** and has no fix.

**How it showed.** In the check's story `old-at-five`, on starved cores and with no leader, status showed term 1472, then 1471, then 1472. D47 says that the term only rises.
The judge compares terms only while status says writable, so a reader of the record found it.

**The cause.** Without a leader, status showed the highest term among the logs that answer in time. A term that only a candidate has reached is gone from status while that log is silent.

**The fix.** It shows only a term that has had a leader, and so a quorum: the highest that any log's last entry, witness's marker or gateway recalls. The text says `the term is 7 or later`.
A deposed leader is no longer named beside somebody who knows of its successor.

**Tests.** `TestTheTermDoesNotFallWhenACandidateStopsAnswering` and `TestTheTermDoesNotFallWhileAnybodyRecallsItsLeader`.

**The cost.** The term no longer shows that elections are failing. The metric `holdout_log_term` does.

**A second fix.** A log that is cut off from a leader still hears of it, since the other sites' probes tell where their logs end. Status did not use that, so the term fell when only such a log answered.
Each log now reports the latest term in those probes, until it restarts. The tests are `TestASiteRecallsALeaderOfWhichItHasOnlyHeard` and a row of the second test above. No message between the processes changes.

**What is left.** `holdout status` keeps nothing between two runs. Let the first show term 8, and let only processes that never heard of it answer the second. They say just what they would had term 7 been the last,
and then 7 is the only true number. So the second run gives 7, or no number. Scripts rely on a number, and a zero would seem to fall in every outage.
`TestTheTermWhenOnlyThoseWhoMissedItsLeaderAnswer` is expected to fail. No answer to a client is wrong.

## The attempt to break it

An independent review read the change, and found no fault in it. A recovery that was ordered by a clock that is behind could still lower the term shown, which is [fixed](bug-two-histories-share-a-term.md#the-attempt-to-break-it).

Index: availability | without a leader, status showed a candidate's term, which could fall; open where nobody who knows answers
