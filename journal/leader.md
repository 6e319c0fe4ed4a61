# The log process and the leader's executor

Figures are from single runs of the demo with its delays, on a 32-core machine that was busy with other work
(load average about 50). The load was an open-loop mix of transfers, holds and reads from all three entry points.
They show direction, and are no benchmark.

## A lock around the voting core, not a loop with an inbox
A storm must not depose the leader. With an inbox, heartbeats queue behind whatever else is in it, and each
batch of reads pays two hand-offs to be vouched for. With a lock, the connection's own goroutine steps the core,
and the rule is easy to check: nothing slow under the lock. Only the lock was built. Offered 150,000 writes and
100,000 reads a second on eight shared cores, several times what it carried there, the leader kept its term.

One slow thing at first remained under the lock: Raft read old entries for a lagging follower from the disk. They are now
[read ahead](drill-findings.md#raft-read-the-disk-under-the-voting-lock).

## Every answer rides on a new entry
A repeat may be answered only when its original is released, and "this stream is forgotten" only by a leader that
still leads. Tracking what each answer depends on would be exact and easy to get wrong. Instead every answer
waits for the entry that is open when it is computed, even an empty one. A repeat pays one more replication,
and there is one rule.

## Block the connection; drop only what is early
When the leader is full it stops reading from the gateways. Dropping a batch instead would waste every batch behind
it, since a stream runs only in order. A batch whose predecessor was lost is dropped, not parked: parked batches
could fill the queue against the one that they wait for.

## A wrong guess: overlay hits need no care
At first a batch fetched only the keys that the overlay lacked, and simply fetched again if one was shed while it
waited. A unit test with no cache showed the extra round. With a store of the leader's site killed or paused, so that
rounds crossed the network, the longest write at 6,000 a second waited 1.6 and 1.8 s. Now a batch keeps the hits
that could be shed. With the store paused again, the longest write waited 0.5 s, most of it the time to notice.

## A wrong guess: prefetch everything that is queued
Under overload the whole backlog was asked of the stores at once, where it could only queue, ahead of clients'
reads, until it was asked for again. Offered 150,000 writes and 100,000 reads a second on eight shared cores,
the rate of writes fell to between 15,000 and 30,000 in most intervals, and the p99 of reads reached 1 s. Now 16,384
keys are under way at most, and nothing is repeated while a store still answers earlier questions. Offered 100,000
and 50,000, which is not the same load, it carried 46,000 to 75,000 writes with the p99 of reads at most 120 ms.

## Routing by log time
The leader compares copies by the log time that each has reached. One rule then covers the dead, the paused and
the slow, and prefers near sites without knowing any distance, because their reports are fresher.

## Cold connections
Lanes were opened by their first frame, at two round trips each, and a first request to a new leader crosses several
in turn. In one run, a handover to a site that had never led cost the worst write 377 ms, and the handover back 217 ms.
The lanes that a failover needs are now kept open.

## Where the executor's time goes
In a profile under overload, the executor's goroutine took 60% of the log process's time. Of that, 43% went to finding
which keys a batch lacks, 17% to adding effects to the overlay, and 14% to running commands. A batch's keys are
looked up three times before it runs: on arrival, after the stores' answer, and when its turn comes. That, and the
overlay's string keys, are the first things to tune.

At a light load the cost is per message instead. At 10,000 writes and 10,000 reads a second the leader made about
2,000 entries a second, and the whole demo took 12 cores: 1.8 for the leader, most of it system calls and scheduling.
Batches grow by themselves only once a core is short. Not tried: a cap on small unreleased entries, which needs no
timer but may send them in clumps a round trip apart. What was done about both costs is in [request-path.md](request-path.md).

Index: from a command to its reply | the log process and its one executor
