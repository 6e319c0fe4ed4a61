# Whether the replaced tests are as strict

Since release 1.3.0, RESEND has replaced the waitlist, prune and `reconcile` have stopped guessing, and formats 5 to 7 have stopped running. Many tests went with that code.
A model that had written none of it checked each test that was deleted, replaced or given another expectation. It worked from the diff, and not from the authors' lists.

## Prune had lost a guard

The old tests imitated format 7 by deleting the receipts of snapshots of format 8. The new ones write real manifests of format 7, which looked like a better imitation. But the old ones had also covered a repository of format 8 whose receipts are gone.
That happens if a copy leaves them out, or if release 1.3.0 could not write them, which it did not report.

We ran one such history on both commits: three snapshots, no receipts, the newest manifest missing, a prune, and the manifest put back. Release 1.3.0 deleted nothing, and the snapshot restored. The new prune deleted 70 objects, and the restore failed.
It had taken a sound snapshot of format 8 as proof that all later ones have receipts, although the listing showed that they had none.

Prune now also requires a receipt for each listed snapshot that it keeps, unless the repository has its mark or the operator gives `--none-missing`. `TestAPruneSparesAMissingSnapshotOfFormat8IfOthersLackTheirReceipts` fails without that.

## A limit that was wider than its proof

Release 1.3.0 could build on a partition that [a mixed snapshot had wrongly left empty](bug-snapshot-builds-on-a-lost-history.md#snapshots-of-format-7-are-unproven). No check can recognize such a snapshot, and that proof stands.
But this release went on building on it, so its own snapshots lacked the id too, until somebody thought of `--full`. Nothing forced that.

| way | verdict |
|---|---|
| Build on no empty partition | It costs nothing, but the partition is no longer empty after its first later write |
| Make the first snapshot of format 9 whole | Chosen. It costs one whole snapshot for each repository, as the raise to format 8 did |

`TestTheFirstSnapshotOfFormat9InheritsNoGap` fails without it. The limit now covers only snapshots of format 8.
