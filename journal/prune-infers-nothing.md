# Prune infers nothing

Index: backups | age is uptime, and a repository says whether every snapshot has a receipt

## The problem

Three bugs of prune were open, and each had already outlived a fix or two. Prune was guessing two facts.

| the guess | what went wrong |
|---|---|
| How old a snapshot is, from its time of day | [One stamp that was far ahead stopped every later prune](bug-stamp-ahead-stops-prune.md), silently |
| Whether a manifest is missing, from data that no manifest refers to | [A snapshot with no data of its own was destroyed](bug-prune-misses-a-snapshot-without-data.md), and [a failed backup's data stopped prunes for nothing](bug-prune-doubts-too-often.md) |

## Age is uptime

A snapshot's age is the cluster's uptime from it to the newest snapshot. Every manifest has had the uptime all along, since ids lapse by it.

The earlier entry feared that uptime compares only within one history. It needs no such proof, because the error has only one direction. Old disks and forced recoveries take uptime away, so a snapshot can only seem younger than it is.

| option | result |
|---|---|
| Pass over stamps that are ahead of prune's own clock | Built earlier (60a91b5e). It deleted a snapshot within `--keep` if the clocks were ahead and then behind |
| Uptime alone | A prototype lost restorable moments in two existing tests. After old disks, the newest snapshot can be of the lost history, while the archive before its position is of the present one |
| Uptime, and a snapshot replaces nothing until the archive has reached it | **Chosen.** From then on, the junction with the log shows whether it is of the log's history |
| Add up the differences between neighbours, as the prototype did | It frees room sooner after old disks, but counts the lost history's uptime too. One subtraction is simpler, and keeps more |

The prototype also counted a leaderless snapshot's age from prune's own clock alone. That would have brought back [an old bug](bug-prune-believes-its-own-clock.md) for the very snapshots that may be the only copy of some payments. They still go by the earlier of that clock and the repository's end, since their stores' uptime says nothing of when they were taken. A mutant now guards this.

**Cost.** Prune reads the manifests that it keeps a second time. It keeps more after an outage, and up to one interval between snapshots more, since it counts from the newest snapshot and not from the archive's end. `--keep 0s` within 2 s of a backup leaves the snapshot before it. If the logs stop archiving to a repository for good, its snapshots from then on are never pruned, and prune says so.

## A repository says whether its receipts are complete

Prune deletes only if the empty object `receipts/complete` exists, or if it can write it with a clear reason:

- A new repository gets it at once.
- A sound snapshot of format 8 that is older than `--keep` makes every snapshot without a receipt needless anyway. That also takes [a receipt for each later one](strictness-checked.md#prune-had-lost-a-guard).
- `--none-missing` is the operator's word. While the newest snapshot is of format 7 it counts for one run only, since that cluster goes on writing snapshots without receipts.

A backup now fails if it cannot write its receipt. Release 1.3.0 does not, and any backup can be killed just before it, so prune supplies the receipts that listed manifests lack. Data that no manifest refers to is then always garbage. `unclaimed.go`, the receipt that claimed all data, and three fields of the report are gone.

Two details came from thinking about the order of requests.

- **Prune writes last.** The mark and the receipts are no part of its proof, and a full repository must be pruned before it takes any write.
- **A receipt could outlive its manifest,** if one prune supplied it while another deleted the snapshot. `verify` would then have named a loss. A backup's own receipt had the same race. So the writer looks for the manifest afterwards, and a prune deletes the receipts again after the manifests. One of the two always comes last.

The mark is an object of its own, and no field of `repository.json`, which is never replaced. It lies among the receipts, so a copy that leaves those out loses the mark too.

**Cost.** An upgraded repository needs the flag once, or room for twice `--keep`. A snapshot is still unprotected from the moment that its receipt failed until the next prune, if its manifest is also lost just then.

## Tests

The three expected failures are ordinary tests now. `TestNoClockChangesWhatAPruneKeeps` tries 81 settings of four clocks. Most tests of unclaimed data became one, `TestAPruneSparesASnapshotWithNeitherManifestNorReceipt`, because prune no longer looks at what they varied: the objects' times and who built on whom. The tests make snapshots of format 7 with a writer of their own, since the product writes none any more.
