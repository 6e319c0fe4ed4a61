# Confirmed reads

## The problem

Reads trusted the leader's lease, and a lease is measured on a clock. Pause the leader's machine together with its clock, as a hypervisor may, and cut it off
with one gateway. The others elect a successor and move alice's money. The old leader wakes, finds that no time has passed, and tells that gateway the old balance.
`holdout drill clocks/frozen` does this. Because a wrong answer was at stake, the lease also had to be long, and waiting it out was 1.2 s of every 1.5 s failover.

## The design

The gateway asks every voter for its term while it asks the leader for the data, and answers the client when it has both. The rule is
[one small file](../internal/voting/confirm.go), and [the model](model-without-clocks.md) checks it. Four choices keep it small.

- **The read names its term, and the membership comes with the round.** We first meant to send the leader's term and membership along with each read's answer. That would have
  passed them through the stores, or cost one more message for each request. Instead only the leader of the named term serves a read, and the leader's answer to the round
  carries its membership. The data path did not change.
- **Rounds are numbered, and an answer is good for all earlier rounds.** So a gateway keeps one answer for each host, and one number: the latest round that is confirmed.
  A lost answer needs no retry while reads keep coming, and no read has any state of its own but the number that it waits for.
- **Every voter is asked.** Asking the nearest quorum alone would save two messages in five, but the death of one of its hosts would cost a timeout. Witnesses are asked only while the panel votes.
- **Rounds are sent for reads, never by a timer.** An idle gateway sends none.

## What it costs

One 32-core virtual machine (AMD EPYC) held everything. Each design ran three times, in turn, and every run passed its audit. The commit "confirm: a switch for lease reads, and for the gap between rounds" has the switch.

    HOLDOUT_READS=lease bench/measure --pipeline --day 0 --accounts 2000000 --writes 150000 --reads 600000 --duration 12s

Latencies are in ms, run by run. The host was busy during the first two runs of each design. For the lease and the two rejected designs together, the machine's CPUs
waited 79, 86 and 5 s for it; for the design that we kept, which ran for a third as long, 12, 18 and 11 s.

| | floor at nyc | read p50 at nyc | read p99 at nyc | at den | at lax | write p99 at nyc | cores in all |
|---|---|---|---|---|---|---|---|
| lease | 18 | 23.8; 24.5; 23.6 | 32.5; 36.4; 32.0 | 35.3; 37.6; 34.0 | 60.5; 63.9; 59.7 | 63.7; 71.0; 60.5 | 17.5; 17.5; 17.3 |
| a round for each request | 36 | 40.9; 42.2; 40.4 | 55.5; 55.5; 47.5 | 45.2; 45.6; 37.1 | 69.7; 70.1; 58.5 | 83.3; 89.3; 60.6 | 18.7; 18.5; 19.0 |
| **rounds 2 ms apart** | 36 | 42.1; 41.8; 41.4 | 55.9; 57.8; 48.4 | 47.4; 48.9; 39.0 | 73.8; 72.3; 60.9 | 89.7; 88.4; 63.0 | 19.5; 18.7; 19.2 |
| rounds 8 ms apart | 36 | 47.7; 47.1; 46.2 | 65.3; 57.3; 54.8 | 52.8; 46.0; 44.1 | 73.7; 66.8; 63.7 | 92.9; 67.6; 60.0 | 17.0; 17.5; 17.0 |

So the median read takes 18 ms longer at nyc, 6 ms at den, and under 1 ms longer at lax, where the leader is further than the quorum. The p99 was 12 to 28 ms over the new floor: within the
aim of 25 at nyc and den in all three runs, and at lax only in the calm one (+28, +26, +15).

Rounds cost 1.2 to 2 cores at the peak, of which half a core is the demo's link simulator. On the busy host the writes' p99
was worse with confirmed reads than with the lease, which would follow from having fewer cores to spare. In the calm runs it was the same. These runs cannot tell that from the host's own noise.

## Trying to win the time back

| idea | result |
|---|---|
| Ask the quorum in parallel with the leader | Used. Had the leader asked it, as in Raft's ReadIndex, the floor would be that of a write: 40, 42 and 68 ms, against 36, 26 and 46 |
| A round for each request, with no gap | The median fell by 1 ms. At the peak it cost no more CPU, since a busy gateway sends a request only every 1 to 2 ms anyway. But it has no bound: a lightly loaded gateway sends requests more often, and so does one with many shards |
| Rounds 8 ms apart | As cheap as the lease, and 5 ms slower still. The wrong way for us |
| Ask fewer or nearer hosts, or use a round that is already under way | Each gives stale reads in [the model](model-without-clocks.md#cheaper-reads). A read must hear from every set that could go on without the others |
| Move the leader | Nothing to gain: at nyc and den the quorum is further than the leader already |

We kept the 2 ms gap. The 18 ms are not to be won back without a clock, so they are the price of the promise. A transfer, whose latency is the job's first number, pays nothing.

## What the drill found

The first version confirmed reads and the gateways' status, and the new drill still failed: "chi still took writes in term 2, though ash did in term 3". Nothing took effect, but the woken
leader's own status called it writable, and a backup would have taken its position from that status. We had begun to give backups a tally of their own, over the statuses of all hosts.
The simpler rule was for a leader's status to wait for a round like any read, which covers backups, `holdout status` and every operator's command that looks for the leader.

The sequencer had leaned on the lease as well. A store answers a prefetch as of its newest position, which for a deposed leader may be of a later term. Such an entry could never commit, but the
engine would have run on records from two histories. Now a store names the term of its position, and the sequencer refuses a later one.

Confirmation also made reads depend on links that they had never used, such as those between entry points at the last site. A gateway that reaches the leader and no quorum would have taken
writes and refused reads. So a read whose round goes unanswered is now sent through the log, like a write.

`TestTwoLeadersAreCaught` used to plant two leaders by stopping a clock, to show that the checker notices. That no longer works, so it now builds servers without the confirmation.

Index: who is in charge | reads that trust a lease against reads that ask a quorum: both measured
