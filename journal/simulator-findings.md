# What the simulator found

## Lag was forgotten at each change of leader

Story: `laggard_outlasts_its_leaders`. A leader timed only the entries of its own term, and needs 1.7 s to judge anybody slow. With a handover every
second, a voter that got no entries at all kept its seat, and the judge's lag bound failed after 6 s of service.

- Keeping the leader's timeline on every site does not help: a new leader knows nobody's position until they answer, so all would look far behind.
- Holding writes until every voter has answered the new leader would add the wait for a dead one to each failover.
- **Chosen:** every site counts, from probes, how long each other one has lacked one released entry (`arrears.go`). It matters only past the lag bound.
  It follows one entry at a time, so a site that creeps forward under ever-changing leaders can be up to twice the bound behind before it shows.

The first version counted only the probes between which something was released. With sparse writes that ran slow, and 1 telling in 40 still failed.
It now counts while anybody leads.

## A slow disk made every election lapse

Story: `voter_syncs_slower_than_a_candidacy`. It turned up in 1 of 120 tellings of another story, run with other dice. A vote is sent once synced, and a
candidacy lapses after 0.6 s. A voter whose syncs take longer than that, but under the 1.2 s that would get it voted out, was never in time. Each
new try was a new term, and so a new sync. With that vote needed, writes were refused for over 10 s in 24 of the story's 48 tellings.

A longer candidacy is unsafe: it must end within the promise that a restart makes. So a lapsed vote is asked for again in the *same* term, up to three times,
and the voter answers from what it has synced meanwhile. The new round counts no old answer, so to the safety argument it is a candidacy that began then.
That step is argued, and is not in the Spin model. Those who have voted are asked again too, which keeps them from standing and raising the term.
