# The sweep of a last site's files

`TestNoHarmToOneFileOfTheLastSiteCostsMoreThanThatFile` runs real processes. It leaves one site of two alive, makes 10,000 transfers, and takes an image of every folder.
Then, for each file of that site's log and stores, it removes the file, empties it, halves it, or flips a bit at its start, middle or end, and starts everything.
It does so for four sites: one that was stopped, one that was killed, one whose log was never trimmed, and one with two copies.

Its operator does only what status, the errors and the runbooks say. A good copy of the file is put back only where the site has its data nowhere else, and `holdout recover` is run only for a segment of the log.
Every answer on the way is checked. At the end each key and balance must be right, each transfer must give its first reply again, and a write must be taken.
A recovery of a site that was killed may give up the last 20 transfers, which no store had flushed, and a log that is set aside must keep its other segments.

CI runs three cases. For all of them:

    go test ./internal/lab/acceptance -run 'OfTheLastSite|TheLastSitesTwo' -every-file -v -parallel 8 -timeout 1h

## What it found

The first full run, of 1,132 cases, gave no wrong answer and no deleted file, and 15 dead ends of two kinds.

- **A flipped bit in the cluster's id in `identity.json`** (12 cases). The process said that the folder was another cluster's, and gave no way out. Ids are random, so one that differs in one character is now called damage, and the error gives the line to write. `TestWhatAFolderMayHold` has the case.
- **A last segment that was removed or halved, with nothing in it that a store had flushed** (3 cases). The log rightly refused, and its reason named `holdout recover`. But the remedy under it was "All that is needed runs". The same was said of a last site whose store is damaged, or whose folders are all empty. It now says what to do: `TestALastSiteThatRunsButHasLostSomethingIsToldWhatToDo`.

Neither fix costs anything.

## The second run

With both fixes, and the stores' checkpoints among the files, there were 1,481 cases, which took ten minutes on four cores. None gave a wrong answer or a dead end, and each ended with every write.

| the operator | cases | files |
|---|---|---|
| did nothing | 1,085 | all others, and every file of a store's `data` where the site had two copies or its whole log |
| put back a good copy | 287 | a table, a file of ids or the MANIFEST of the only copy |
| wrote the line that the error gave | 72 | `identity.json` |
| ran `holdout recover` | 37 | one of the last segments of the log; in 27 the log first had to be kept from leading |

Three of the last failed by a mistake of the test, which looked for the segments of a log that had gone on among those set aside. With that corrected, the 47 cases of removed and halved segments at those two sites were run again, and passed.

It is one file at a time, harmed while the site is down, in format 6. That a store deletes nothing is shown only by its serving all once the one file is back.

Index: the last copy | the sweep of a last site's files, and the two dead ends that it found
