# Writes paused for over 10 s after one loss

Three causes, each found by the voting simulator.

| how it showed | cause | fix | test |
|---|---|---|---|
| Plain seed 9593681, 11.4 s | A leader on thin links stalled, and resigned after the lag bound. Its successor excused it for its thin link, and waited as long again | The last leader gets no such excuse while it has synced nothing of the new term | the stories `two_waits_for_the_lag_bound` and `stalled_leader_behind_a_limit_is_waited_for_once` |
| Lasting seed 21000175 | After a split vote, the rival's refusal came after the round had been opened again, and was thrown away. Each split cost 2.4 s | A vote for another counts for the whole term | the story `split_vote_across_a_slow_link` |
| `election_timeout = "5s"`, up to over 12 s | A vote bound the voter for the whole timeout, so a lost round cost a second one | A vote asks for a promise of 1.2 s at most, which gives as long a lease | `TestLongestElectionTimeoutKeepsPromise5` |

The first two have mutants. None of the three changes a message, and we know of no cost.

## The attempt to break it

An independent review read the three changes, and found no fault. It failed leaders on thin links with their windows full, in the story `loss_with_a_full_window`, and writes resumed within 10 s in all 72 tellings.

Index: availability | three ways to pause writes for over 10 s after one loss
