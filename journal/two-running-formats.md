# Running only two formats, and raising older folders at their start

**The problem.** Release 1.3.0 ran in four formats. About a hundred comparisons chose between them, in the voting core, the clocks, the stores, the gateway and the engine.
Each fix had to say what it did in formats 5, 6 and 7, and the manual repeated that on twenty pages. Most tests of the engine, the sequencer and the gateway also ran in format 5,
because an executor began in it. So they tested a way of running that no new cluster used.

**The decision.** A binary runs in the last release's format and its own. Stored data of every format still opens, so something must take a cluster from 5, 6 or 7 to 8 without running in those.

## Who raises

| design | verdict |
|---|---|
| The first leader logs the raise before it takes a write | Not built. To elect that leader, tell the time and feed the stores, every process must first run in the old format. That keeps most of what was to go |
| An offline command converts each folder | Not built. It is one more step on each machine, and a forgotten machine needs a rule anyway |
| A process on an older folder waits until it sees no older peer | Not built. It would keep the way back after a mistaken roll, but one old machine that nobody can stop would hold up the whole cluster |
| Each process raises its own folder as it opens it | Chosen. It is one `max` where a cluster file is read, and one where a kept layout is |

The last needs no agreement, since there is nothing to choose: every process of this release ends at 8 or above. The raise never depended on its log entry for safety.
Any peer has always been believed about the format, and a site could always miss it.

| risk | why it does no harm |
|---|---|
| Old voters run on | The two sides refuse each other, and a disk is on one side at a time. To the voting rules that is a cut. If the old side has the quorum it goes on, and the raised folders catch up later |
| Old entries wait in a log | Entries hold effects, and each names its format. Nobody executes them again |
| Old votes and memberships | They are read as before. A term without a mark keeps none, and the first leader draws one. A last site keeps the wider rule for a fence until a leader has logged the narrower |
| A crash during the raise | The raise is one rename of `identity.json`. A witness stamps its state before it, as it did before format 7 |
| The ledger's beginning | The first leader sees that its last entry has no retention. It sets one, and its first posting is number 1. An account from before has no version, which marks it as brought forward |
| A forced recovery or a restore from old data | An entry before format 7 names no era, so the founder pauses expiry and records a fork, as it did for a site that had missed the raise. `recover` refuses a survivor that still runs in an older format, since release 1.2.0 ignores a suspension |

## Release 1.3.0 would have followed

The older binaries refuse format 8 by themselves. Release 1.3.0 does not: in format 7 it takes 8 from the first hello that names it. One process that was rolled too early would so have
finished an upgrade that the operator had left open on purpose, and shut out any process of 1.2.0.

Its welcome does not name its format, but its pulses do. So a caller in format 8 first sends a hello that names format 5, which raises nothing, and reads one pulse. It asks each peer once, and not at all if that has called first.
That hello has none of the later fields. At first it had them, so release 1.1.0 called it malformed, and those complaints could crowd the advice out of the log.
This costs one more handshake, and with a peer of 1.3.0 up to 400 ms for the pulse. In format 9 nobody asks. A hello that claims to be an old binary would get its answer at once, by being refused. That was
not built, because every healthy process of 1.3.0 would then log that a peer needs a later release.

**The price.** A folder that this release has opened cannot go back to a release before 1.3.0, so `safe-to-stop` refuses to begin such a roll.
A process of 1.3.0 that starts on an empty disk with an old cluster file learns format 8 only from others of its release.

## Tests

`TestOlderFoldersAreRaisedBesideOldVotersThatRunOn` moves a loaded cluster of 1.1.0 over in three steps, with no orderly stop. `TestAnUnfinishedUpgradeIsRefusedAndNotFinishedByThisRelease` and
`TestARecoveryIsForcedFromOlderFolders` use the real releases too. `lab/structure` lists the files that may still name an older format.

The first of those expected writes once three of four voters and one witness were new. It got a refusal, and the refusal was right: with a site and a seated witness still on the old release, a restarted site's disk cannot be checked.
The test now demands that refusal, and then upgrades the witness.

The engine can no longer write old records, but its readers need them. Keeping the old writers for tests alone would have kept the comparisons. So a test helper rewrites present records into the old form, and the golden entries
of 1.0.0 and 1.1.0 check it byte for byte. A quarter of the voting simulator's seeds ran in format 5, to withhold the witnesses' evidence. They still withhold it.

The golden folders of 1.3.0 had been stopped in good order. A second archive, which that release's binary wrote, has two sites that crashed with a partition in dispute.
Its 123 customers are in several generations of tables, and the last three only in the logs and the redo logs.
