# A site that came back with its memory led on

**This fault is outside the fault model, and the README says so.** The rules below catch most cases of it. They cannot catch a loss that only one process knows of, or the first moment after the snapshot.

**How it showed.** By reading, and then in a test of the core. No machine was restored. A last site's leader that is put back to a snapshot with its memory goes on in its term, under its mark.
Its witnesses knew of later writes, and still gave it a lease. It then wrote other entries at the same positions, which would soon have passed for the lost ones, at the gateways too.

**Cause.** Such a site has not restarted, so it is no suspect. And it heeds a witness only until that has once agreed with it, so that a stolen key cannot stop it. That takes all that it has forgotten to be from before its start.

**Fix.** An answer whose marker is beyond the leader's own log, in its own term, gives no lease. So it does not outgrow what it has lost. And witnesses that have agreed are heard again, if two of them name an entry that the log lacks, or one without which there is no quorum.
So are the stores and gateways of two places. The keys of one place gain nothing by that. Other sites were always heard. It needs no format.

**Tests.** `TestALeaderThatComesBackWithItsMemoryHeedsItsWitnesses` and `TestAMarkerBeyondTheLeadersOwnLogGivesNoLease`, each with a mutant; `TestALeaderThatComesBackWithItsMemoryHeedsTwoPlaces`; and `TestAStoreAndAGatewayThatHaveAgreedAreHeardTogether` in `lognode`. Spin's `NO_MEMORY_LOST` shows that marks alone do not cover it.

**Cost.** A thief with the keys of two witnesses, or of stores or gateways at two places, can stop a cluster that runs.

**What is left.**

- One gateway, one site's stores or one witness that has agreed is not heard, nor is a witness seconded by a gateway. Its word is just what a thief with that one key would say to a sound leader, and to heed it would let any such key stop the cluster at any time. `TestALeaderThatComesBackWithItsMemoryHeedsOneGateway` shows that, as an expected failure.
- The leader still has what was left of its lease, 160 ms on a good network, unless its witnesses answer sooner. If it has lost no more entries than it appends in that time, their positions do not tell them apart.
  `TestALeaderThatComesBackWithItsMemoryAndOutgrowsWhatItLost` shows that, as an expected failure. It can also keep entries of its own if it restarts before it has taken them again, or acknowledges them first, as when the message that would have shown it more is lost.
  Those are `TestALeaderThatComesBackWithItsMemoryAndRestarts` and `TestALeaderThatComesBackWithItsMemoryAndMissesAMessage`. And a follower that lacks the lost entries, and has heard of no later term, takes the added ones and keeps them: `TestAFollowerTakesWhatALeaderAddsThatComesBackWithItsMemory`. All three are expected failures.
  No rule on positions can close this, since it hears just what a sound leader would. A digest of the entries in every position could. That is another format, for logs, witnesses, stores and gateways, and was not built.
- A follower that comes back so is no suspect either. If the leader dies just then, a write that only its gateway knows of can be lost.

## The attempt to break it

An independent review read the rules against honest, stale and false words, and found three holes. Each has a test that fails without its fix. No machine was restored for these either.

- **Another site stopped such a leader, but did not repair it.** Even an idle leader adds entries in the rest of its lease. They have the term, the index and the mark of lost ones, so it kept them under its successor, and applied them in place of acknowledged writes.
  It now remembers the last entry that it wrote. If a later leader has more of that term, Raft is shown a log that ends at the commit index, and the rest is sent again. Until then it does not stand.
  See `TestALeaderThatComesBackWithItsMemoryTakesItsLastEntriesAgain`, with a mutant, `TestDisownedEntriesAreNeitherCommittedNorLedFrom` and `TestALeaderThatHasForgottenNothingKeepsItsLastEntries`.
  To do so after every leadership was weighed, and not built. A sound site with the longest log could then not stand, and might give up entries that a marker covers.
- **A marker beyond its log gave no new lease, but left the old one,** in which it could outgrow that marker. That witness's promise now ends at once: `TestAMarkerBeyondTheLeadersOwnLogEndsThePromiseThatItRemembers`.
- **The words of a rival history never lapsed,** if a site had heard two of them before it was that far, and they were then stopped. It could not lead until it restarted: `TestTheDissentOfARivalHistoryLapses`.

It found no way for one place's keys to stop a site that has a quorum without them, nor for an honest word to stop a true leader.

A second independent review attacked that taking again, and put it into the simulator as `TestALeaderComesBackWithItsMemory`: two, three and five sites, both formats, and a successor that may restart. It found these, and each rule has a test of the core and a mutant.

- **It could stop the whole cluster.** Such a site still named its last entry in its vote. The winner took that for acknowledged, found it missing, resigned, and was elected again, without end. That failed 113 of 1,500 seeds.
- **It voted as a clean site with a log that it had cut.** The first entry that it takes again cuts off the later ones, some of which may have been committed on its word. No run lost a write by that; it was found by reading.
  Against both, it is now a suspect from the moment that it finds out, and its vote names no entry: `TestASiteThatDisownsEntriesIsASuspectUntilItHasCaughtUp`. That test also shows that it disowns only once, though its log passes the same position again.
- **It committed its own entries before the successor's had come,** on the probe of a follower that was catching up (one seed of 3,000), or, by reading, on the heartbeat of a winner that it had voted for.
  A former leader now learns that its last entries are committed only from a leader: `TestAFormerLeaderCommitsNoneOfItsLastEntriesOnAFollowersWord`. And a candidate's log shows it what it has forgotten: `TestAVoteNamesNoEntryThatACandidateShowsToBeInDoubt`.

After that 10,000 seeds passed. It was also tried once with real logs and stores in one process, where a follower's log was given the forgotten entries by hand. The site's own log had the right ones, also after a restart, and its stores alone gave the right value. Without the rule they gave the wrong one.
The cost is that a site which has found out does not stand until a leader has repaired it, or it is restarted, even if the entries that it forgot were never committed.
No stale message can make a sound site disown an entry, nor can the key of a witness, a store or a gateway, which may send no entries and ask for no vote.
To disown without proof, as after every leadership, would cure the lost message. It was not done, since every failover would then cut a sound log, and make one more old disk.

## Why no protocol can close it

Three sites A, B and C vote, and A leads. No witness is up, which three sites do not need. A snapshot of A is taken with its memory, and C is cut off at that moment.

| | first run | second run |
|---|---|---|
| for the next 20 s | A and B go on, as promise 5 demands, and acknowledge a write through a gateway G | A's machine is paused, and no write is sent |
| then | B and G die, A resumes from the snapshot, and C's links heal | B and G die, A resumes, and C's links heal |

In both runs A has the same memory, disk and clocks, and so have C and any other gateway that was cut off with it. They get the same messages, so they must act alike.
In the second run two of three voters are alive and have never restarted, so [the guarantees](../docs/guarantees.md#when-writes-are-refused) demand that they serve. They then serve in the first run too, without the acknowledged write.

A digest in every position would not help, since nobody who saw the write is there. The only ways out give up a promise: to acknowledge a write only once all three have it, or to treat every pause as an old disk. A hypervisor can hide the pause from the clocks too.

The difference must therefore come from outside. Some hypervisors change a generation ID when they restore a machine. Linux's driver, `drivers/virt/vmgenid.c`, announces that with an event, which a process gets only after it has begun to run again. Restarting on it would narrow the gap on those hosts, and would be a new feature.

## An attempt at the cases that the proof leaves

The proof does not cover a run in which somebody who saw the write is in touch.

Commit e7ce4488 let the word of one gateway or one store stop a leader. `TestALeaderThatComesBackWithItsMemoryHeedsOneGateway` then showed no loss, and the core's other expected failures still did.
But `TestThoseWhoHaveAgreedCannotStopALeader` and `TestALeaderThatComesBackWithItsMemoryHeedsTwoPlaces` failed, because one wrong position from any gateway then stops a sound cluster. It was undone.

The other cases need the digest in every position. It was still not built: it changes what every process stores and sends, and the fault would stay outside the model.

Index: old disks | a leader that resumed from a snapshot of a running machine went on leading; what can be caught, and why the rest is a limit
