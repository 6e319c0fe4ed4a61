# One burst into a thin link stopped a gateway's other writes

[Windows of bytes](one-flow-control.md) have replaced the volume, and fixed what was open here for bulk loads. Payments still start with 512 KiB at each shard.

**Who found it.** An independent model testing the fixes to voting and status.

**How it showed.** One of three voters gets links of 1.1 Mbit/s, and a client pipelines 3,000 SETs of 1 KB. Another client of that gateway gets only UNKNOWN for 24 s, in 5 of 8 runs. In the others the voter is dropped. Release 1.2.0 has gaps of 9 to 15 s.
A client of another entry point waited 3.9 s, so status rightly calls the cluster writable.

**Cause.** The leader slows writes to what that voter's link carries, on purpose. The gateway's window counts commands, and starts at 8,192. It shrinks only once answers are late, and by then all 3 MB are in the stream, which runs in order.

**The attempt that lost.** Commit c56555a3 lowered that start to 512. On real processes the gap fell from 24 s to 6.5 s in one run, which confirms the cause. But `TestFloorsDoNotPushEachOtherUp` and `TestWindowsThatShareALeaderKeepItsQueueShortAndStarveNoShard` failed. Values of 2 KB would also bring the bug back.

**Fix.** A volume bounds the prices of the commands in the stream. It allows 512 KiB, or what was answered in the last 2 s if that is more. The rest waits in the fair queue, where other clients take turns with it.
- Only an answer that came within 2 s counts. A thin link answers in large clumps, which would otherwise raise the bound.
- A parked command gives its room back at once, so a dead store takes none from the other partitions.
- The shards share the 512 KiB, but each is sure of its even share. So four can have 896 KiB under way.
- A command that has waited for its budget queues again if the volume is full by then. Without that, 988 of 1,000 connections got a write of 3 KB into the same room.
- While the volume is doubling, its queue is not taken for overload. Without that, a load that began at once, 400 ms from the cluster, had 64,075 refusals in the model.

With real processes, three voters and one of them on 1.1 Mbit/s, these were the other client's longest gaps. Each is one run.

| burst | before | after |
|---|---|---|
| 3,000 SETs of 1 KB | 18.3 s, with an error | 5.4 s |
| 150 of 20 KB | | 5.4 s |
| 20,000 of 100 bytes | | 4.0 s |

**Cost.** After 2 s of quiet, a burst of over 512 KiB takes one more round trip for each doubling. That is about 2,000 transfers. A steady load is not held back, since the bound is then 2 s of it.
In the demo on one core, three bursts of 8,000 small SETs took 0.16 to 0.19 s before, and 0.18 to 0.25 s after. For 3,000 of 1 KB it was 0.38 to 0.44 s, and 0.39 to 0.55 s. One run of 400,000 took 9.5 s, and 9.1 s. The full peak was not measured.

**What it cannot bound.** What was already under way when a link thins must still cross it, unless that voter is dropped. Commands that cost over 64 KiB have a stream of their own, and keep their own limits. Writes that change nothing [still count as proof](bug-repeated-load-opens-the-volume.md).

**Tests.** `TestABurstIntoAThinLinkFailsNoOtherClient` waits 24 s without the fix. Its burst used to be of INCRs that stood for 1 KB each, and is now of real values of 1, 2 and 30 KB.
`TestABurstOnManyConnectionsKeepsToTheVolumeToo` and `TestALoadThatStartsAtOnceIsNotRefusedAndSoonRunsAtFullSpeed` fail without the last two points. `TestTheVolumeIsFreedHoweverACommandLeaves` guards against a leak, which would stop the gateway's writes.

## What is still open

An independent model testing this fix sent bursts through three gateways of four shards each. The other client waited for 18 s, and the bursts got UNKNOWN. With one such gateway it waited for 9.4 s.

Each gateway has its own volume, and nothing bounds their sum. A smaller volume would only move the bug to a cluster with more gateways. A fix must have the leader share out the room, which changes the protocol. There was no time to attempt that.

`TestBurstsAtSeveralGatewaysIntoOneThinLinkFailNoOtherClient` is expected to fail.

Index: availability | one burst into a thin link stopped a gateway's other writes
