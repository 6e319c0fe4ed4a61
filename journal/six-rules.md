# Six rules, each written once

A model that reviewed release 1.2.0 found that its worst bugs were of a few kinds. In most, the right rule existed, and some callers had a weaker copy. This entry says where each rule is now, and what became of each place that the review named.

| rule | where it is |
|---|---|
| Whether two positions are of one history. Unknown is not yes | [`History.Compare`](../internal/logpos/compare.go) |
| A store deletes data only with proof of a successor | [`Contents.Unproved`](../internal/store/storedir/deletion.go) |
| A write that is not the log's waits for room | [`datadir.Room`](../internal/storage/datadir/room.go), from which [the store's two limits](../internal/store/db/freespace.go) follow |
| A record is taken only from a store that may answer for it | [`doubts.admit`](bug-trust-pays-from-the-losing-copy.md) in the sequencer |
| A dispute keeps all its parties | [`verdict.ruling`](../internal/lognode/scrub/ruling.go) names them, and every change of the layout goes by [`Unproven` and `MayBeRight`](../internal/cluster/ruling.go) |
| A recovery goes by the membership that any survivor knows | [`findMembers`](../internal/operator/maintenance/members.go) |

## The places that the review named

| kind | place | outcome |
|---|---|---|
| history | a snapshot's base, stamps, segments and the timeline | [Fixed](bug-snapshot-builds-on-a-lost-history.md) |
| | setting a database aside | [Fixed](bug-set-aside-deletes-the-newer-era.md) |
| | resumed audits and exports | [Fixed](bug-resumed-job-keeps-a-lost-history.md) |
| | a peer's proof, and the position of a chunk | [The first calls `Compare`, and the second is stricter](bug-rebuild-destroys-the-only-other-copy.md) |
| | a recovery's survey, an era's stretches, and status | [They call `Compare`, or are sound](bug-formatted-replacements-found-a-second-cluster.md#the-other-comparisons-of-histories-in-a-recovery) |
| | whether a leader holds what a gateway has answered from | It now calls `Compare`, and accepts only `Contained`. No result changes |
| deletion | prune's proof by sizes, and its clock | Fixed: [sizes](bug-prune-deletes-the-last-sound-snapshot.md), [clock](bug-prune-believes-its-own-clock.md) |
| | the previous database, and an outvoted partition | [Fixed](bug-rebuild-destroys-the-only-other-copy.md) |
| room | every move, copy, rebuild, restore, pin and compaction of ids | [Fixed](bug-drain-fills-the-receiver.md), also for `store add` and `site add` |
| the unknown | commands that went by an old cluster file | [Fixed](bug-far-operator-skips-added-processes.md) |
| | a repository that had vanished | [Fixed](bug-unmounted-share-becomes-a-second-repository.md) |
| | a receipt that cannot be read | [Fixed](bug-set-aside-deletes-the-newer-era.md) |

## Marks that are still compared by hand

The review proposed a test that forbids this. We searched for such comparisons instead, and none of those that are left takes the unknown for a yes.

- Some ask only whether two positions are the very same, or two answers are of the same leader. Those are in a gateway's reads, the leader's spot checks, an alignment, and the voting core's memory of its own term.
- A gateway compares the marks of one term to learn that it has had two leaders. That can only refuse.
- `applier.agrees` also only refuses. The log has by then found the store's whole position in its own entries. It is stricter than `Compare` across eras, because a store must start over there.
- In the backups, a mark picks the segments of one term, and the snapshot is then checked against those.

## Six fixes that were taken out again

The entries of these bugs did not say that their tests had been seen to fail. An independent model took the rule of each fix out of 0d9042a5, and each test failed.

| what was taken out | test |
|---|---|
| [Members that only a witness, a gateway or a store knows of](bug-recover-overlooks-added-voters.md) | `TestALogThatOnlyAGatewayKnowsOfIsFound` |
| [Only silence counts as death](bug-recover-passes-over-a-site-with-old-users.md) | `TestAProcessThatAnswersAtAllIsNotTakenForDead` |
| [Advice goes by what all of a site's stores reach](bug-recover-advises-the-larger-loss.md) | `TestAnotherSiteIsAdvisedOnlyIfAllItsStoresComeFurther` |
| [The suspension of the voters](bug-emptied-gateways-take-doomed-writes.md) | `TestVotersStaySuspendedUntilARecoveryIsAbandonedOrFinished` |
| [The comparison of origins](bug-formatted-replacements-found-a-second-cluster.md) | `TestLaterTermsProveNothingAgainstAClusterThatBeganFromNothing` |
| [The founder's signature](bug-reset-admin-voids-the-recovery-order.md) | `TestAnOrderOutlivesItsSignersSecret` |

Index: old disks | where each rule against lost data is written, and what became of every weaker copy
