# Which fixes the seeded backup tests guard

## The problem

A seeded test ran backups, prunes, changes of key and recoveries side by side. It was meant to fail when any one fix to backups is taken out, but caught only six. Its steps were independent, and several bugs need a certain sequence. It also ran neither the archiver nor the S3 client.

## What we did

The old seeds take the same steps as before. Each now has a second run, which mixes those steps with seven longer mishaps, such as a return to old disks.
The archiver and the S3 client got seeded tests of their own. One test across all three would need the archiver, an S3 server and a model of the data in one rig. We did not build that, so a fault in one layer never meets a fault in another.

We then took out each fix alone, and ran only its package's seeded test, with the usual 12 seeds. All 31 edits made it fail.

| fix taken out | in | runs that failed |
|---|---|--:|
| **`TestWhatIsListedAsRestorableIsRestoredExactly`** | `backuprepo` | of 24 |
| Prune reads back the snapshot that it keeps | retention.go | 6 |
| It also reads one that replaces only a leaderless snapshot | retention.go | 5 |
| It keeps a new leaderless snapshot | retention.go | 5 |
| It counts back from the repository's end | retention.go | 19 |
| It relies on no snapshot of a lost history | retention.go | 3 |
| It relies on none that is older than an entry before it | retention.go | 1 |
| It lists the manifests twice | prune.go | 1 |
| It lists the segments twice | prune.go | 1 |
| It listens for a draft's pulse | pending.go | 8 |
| It withdraws a failed draft | pending.go | 6 |
| A running draft keeps writing its pulse | draft.go | 12 |
| A full backup displaces an earlier draft | bases.go | 6 |
| A later draft builds on nothing that a full one replaces | bases.go | 6 |
| A base is of the present history | bases.go | 4 |
| A restore passes over a snapshot of a lost history | point.go | 4 |
| A restore notices that the newest segments are lost | point.go | 4 |
| A cold object is not built on | part.go | 6 |
| Damage to an object's key is called damage | part.go | 5 |
| **`TestTheArchiveHasOnlyTheGapsThatNoLogCouldAvoid`** | `archiver` | of 12 |
| A log makes no repository | survey.go | 2 |
| An upload may take over 20 s | archiver.go | 3 |
| A log waits for one that has the entries | archiver.go | 4 |
| A large entry after an election is archived | archiver.go | 4 |
| The archive does not pass a snapshot of a lost history | archiver.go | 7 |
| A small log goes on from a new snapshot at once | archiver.go | 7 |
| A log fills a gap | gaps.go | 4 |
| It fills none between two histories | gaps.go | 7 |
| A snapshot follows a gap | gaps.go | 10 |
| **`TestEveryCallEndsWithTheTruthOrAnOutage`** | `objstore` | of 12 |
| A proxy's page is no answer | s3answers.go | 12 |
| Nor is its 404 | s3answers.go | 10 |
| A request that stands still is ended | s3.go | 11 |
| Throttling and a damaged upload count as an outage | s3.go | 12 |

Three of these are caught by one run only, so a change to the steps may lose them. Two were missed at first. The test pruned beside a leaderless snapshot only after other damage. And it looked for a needless gap only once, by when the other log had filled it.

The new runs found [a bug in prune](bug-prune-keeps-only-a-lost-history.md).

## What no seeded test guards

These fixes have only the tests that their own entries name:

- the refusals of the `backup` command: other keys at a log, a second repository, a new endpoint, two parties at one site, and the way back from an upgrade;
- the report of an unfinished change of keys, and a share that vanishes under a running command;
- the S3 client's renewal of credentials, its check of a listing's order, versioning, unknown regions, and the race on an upload's body.
