# Without a leader, the term in status can fall

**Open.**

**How it showed.** In the check's story `old-at-five`, on starved cores and with no leader, status showed term 1472, then 1471, then 1472. D47 says that the term only rises.
The judge compares terms only while status says writable, so a reader of the record found it.

**The cause.** Without a leader, status shows the highest term among the logs that answer in time. A term that only one log has reached is gone from status while that log is silent.

**Why it is not fixed.** `holdout status` keeps nothing between two runs, and the logs that answer the second time are as they would be had the candidate never stood. So no rule that shows a candidate's term can keep it.
Showing only the term of the last known leader would make it rarer, and would still fall when only a site that was away answers. That has not been tried. No answer to a client is wrong.

**The test.** `TestTheTermDoesNotFallWhenACandidateStopsAnswering` in `operator/admin`, an expected failure.
