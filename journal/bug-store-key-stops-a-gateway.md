# A store's key can stop a gateway that runs

**Open.** It came with [the defence against old disks](bug-two-old-disks.md), and [a review](stolen-keys.md) found it by reading. In release 1.0.0 a store's lie spoiled only the reads of the connections that it answered.

**How it shows.** A store answers one read with a position far beyond the log's end. The gateway takes that for something it has answered from. It refuses later reads, and follows no further leader, until it is restarted, although the thief may be long gone.
It also repeats the position to the logs, which is [the other open bug](bug-stolen-key-keeps-restarts-out.md). No write is lost, and [the cure](../docs/security.md#a-false-word) is the same.

**Cause.** A read's position comes from the stores alone. The gateway must remember it, since a client has seen that state, and the gateway may be the last to know of it once the logs have gone back to old disks.

**Attempts that failed.** Three rules were built in the gateway, in trial form, and taken out again.

| a read's position | outlives the lie | `TestWhatWasOnlyReadDoesNotVanishUnderALeaderThatAQuorumBearsOut` |
|---|---|---|
| counts only as far as a leader has shown it | yes | fails, as does `TestLogsAreToldWhatWasOnlyRead` |
| is forgotten once any leader denies it | yes | fails |
| is forgotten once the leader that named it denies it, in that term | not if that leader falls first | passes |

The first two follow a leader on an old disk, so a client sees writes vanish. To ask a quorum about that leader does not help, since old disks can be a quorum.
The third only narrows the bug, and would believe a leader that was [restored with its memory](bug-restored-with-its-memory.md).

No rule in the gateway alone can do better. In both tests it answers a read at a position that no leader has shown it, and the next leader lacks that. It hears the same, and must go on in one and refuse in the other.

**What would cure it,** and was not built: to answer a read only once the leader has shown that it holds the position. That is sound, so this bug is not incurable. But the position is known only when the stores have answered, so it takes a further word of the leader for each read, which the protocol does not have. The leader could send that as it asks the stores, for a message more and no further round trip.

**Test.** `TestAGatewayOutlivesAStoresFalsePosition`, which is expected to fail. Its store lies once, and the gateway then refuses an honest new leader.

## The attempt to break it

A second review wrote the test, which is the first time that it was seen. It was not run with real processes.
