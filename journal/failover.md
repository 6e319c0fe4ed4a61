# A failover, as clients see it

## The problem

With [reads confirmed](confirmed-reads.md), the core's timers could be short, and a successor is elected some 250 ms after a death. What a client waits for is more than that:
the gateway must find the new leader, the leader must commit, and the backlog must drain. The aims are 600 ms for a leader's death, 1 s for either of the last two sites, and 200 ms for any other loss or a handover.

We first built the measurement. `holdout drill failover` goes from five sites to one in 20 s, on a new cluster each time, and prints the timeline of each loss that misses its aim.
Bringing sites back between losses would have measured the damping of their return instead, which takes up to 30 s. [performance.md](../docs/performance.md#failover) has the present figures.

## Round trips that were spent for nothing

These are the fourteen handovers of `holdout drill maintenance/handover --short --writes 1000 --reads 4000`, one run after each step. The machine was shared and busy, and the
pairs of sites differ between runs, so the figures show a direction and no more. Before the first step we have only one handover, which took 380 ms.

| step | worst latency, ms |
|---|---|
| A candidate invites the gateways, and they send new writes too. They used to wait for the election, and then for the first release | 160 to 280 |
| Votes give a lease, so the winner proposes at once; and a vote tells where the voter's log ends | 150 to 250 |
| The successor invites the gateways while the old leader finishes its last writes | 120 to 210 |

The lease from the votes should have saved a round trip, and the timelines showed that it had not. Raft begins by *probing* each follower: it sends one message, and nothing more until that is answered. So the first
writes waited behind the term's empty entry. After a death it is worse, since a follower usually lacks an entry or two, and the probe is rejected first. Now a vote carries the end of the voter's log, and the winner
takes that as an acknowledgement. The entry is of an earlier term, so it commits nothing.

What is left of a handover is four legs: the old leader's last commit, its word to the successor, the vote, and the first commit. Between the coasts those alone come to over 200 ms.
We thought of two ways to save one, and built neither.

- The old leader could resign at once, and still count the acknowledgements that are on their way. That saves its last commit, 22 to 62 ms. But it is a second way for a write to be released, by a site that does not lead, and the model does not cover it.
  Resigning at once without that gains nothing: the writes that were under way then become the slowest, by the same amount.
- The old leader's vote could travel with its word. That saves a round trip at two or three sites only.

## At the peak, the gateways were in the way

At a light load the table was nearly met. At the peak, in one run of each variant, it was not:

| loss | worst latency, ms | what the timeline showed |
|---|---|---|
| the leader of five is killed | 3,882 | Elected after 257 ms. Writes resumed everywhere by 338 ms, and lax's worst was 418. But nyc's writes fell further and further behind |
| the nearest follower of three is cut off | 465 | Nothing paused, and nyc's reads took 55 ms at worst |
| a witness is frozen, at the last site | 1,094 | Nothing paused, and only lax's reads were that late |

We had expected the backlog, and a cold leader, to be the trouble. It was the gateways' own congestion control, which took a longer way for a queue.

- A gateway slows its pipelines to a least rate when answers are late. That rate was divided among its shards, but a few pipelines fall unevenly on them, and one shard had all of nyc's writes and half of the rate.
  Once a failover had made one answer late, the backlog could only grow. Now each shard may use the whole rate, unless there are other clients to protect. The count of those clients was also wrong: it included the first command of a pipeline.
- When a witness dies, the quorum for a read is up to 36 ms further away, and the window for reads shrank to nothing in trying to remove that delay. The window now goes by the stores' answers alone. A round waits in none of the queues that it controls.

After those fixes, and others to the same controls, twelve runs on a calm host met the aims in 59 of 60 deaths; the other took 610 ms. The earlier runs' host was busy, so not all of the gain is ours.
Eleven of twelve handovers missed, by 2 to 108 ms. Our sums had promised 170 to 225 ms for them, and had left out the backlog.

Reading the routes showed one more, which no run had met. A dead site's stores counted as serving for a second, and were the furthest along. A new leader, whose own stores are full with the backlog,
would have spilled reads to them. A store that has missed 200 ms of reports now gets reads only if no other has the partition.
