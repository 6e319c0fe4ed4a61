# Which fixes the seeded backup tests guard

## The problem

A seeded test ran backups, prunes, changes of key and recoveries side by side. It was meant to fail when any one fix to backups is taken out, but caught only six. Its steps were independent, and several bugs need a certain sequence. It also ran neither the archiver nor the S3 client.

## What we did

Each seed now has several kinds of run, and the earlier kinds take the same steps as before. We first took out 31 fixes by hand, which left about a dozen unguarded and proved nothing for later code. Now [58 mutants](../internal/lab/mutants/backups_test.go) each take out one fix, and one of the usual 12 seeds must fail for each.

| test | its runs | mutants |
|---|---|--:|
| `TestWhatIsListedAsRestorableIsRestoredExactly` | Independent steps; longer mishaps, such as a return to old disks; storage that loses or hides objects; and the real S3 client behind a proxy and a server that fail | 36 |
| `TestTheArchiveHasOnlyTheGapsThatNoLogCouldAvoid` | Three archivers under faults; and with changes of key, beside running prunes | 14 |
| `TestASnapshotIsTakenOnlyWhereTheArchiveCanFollowIt` | The `backup` command, while keys, credentials and locations change | 6 |
| `TestEveryCallEndsWithTheTruthOrAnOutage` | Single calls to S3; and with a role whose credentials cannot be renewed | 2 |

The mutants take 165 s of CPU time, or 65 s on three cores. The first test also passed 200 seeds, and the next two passed 250 each.

## What they found, and our mistakes

The mishaps found [a bug in prune](bug-prune-keeps-only-a-lost-history.md). Two other failures were errors in new steps:

- One expected a new snapshot to cure a damaged record of the archive's end. But that record may have named a later segment, so the restore rightly asks for `--until` [until a prune](bug-damaged-end-is-never-cured.md). The step now demands that refusal.
- One took a full snapshot at the very position of a damaged one, so that their random ids decided which was the newer. A real log advances meanwhile, even if it is idle. This failure by chance seemed to catch three mutants, which shows that one must read why each mutant fails.

Both fixes for leaderless snapshots escaped their first mutants, and got steps of their own. One of them needs two edits, since two conditions cover each other.

## What no seeded test guards

These fixes have only the tests that their own entries name:

- [the refusal of an unknown region](bug-unknown-region-goes-to-us-east-1.md), which concerns only Amazon's host names, while the seeded tests use loopback;
- [the refusal of a repository before format 7](bug-backup-before-the-upgrade-is-no-way-back.md), which takes the old releases to show;
- the refusal to mix two parties to a dispute, which concerns only plain folders;
- the parts of fixes that lie in the log server or in status, such as the log's note of its repository;
- a restore's refusal [when the newest manifest is lost](bug-verify-misses-a-lost-manifest.md).

They remain four tests, and not one. The archiver's has no model of the data, and none of them has real stores.

Index: on disk | which fixes to backups the seeded tests guard
