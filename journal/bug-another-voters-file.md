# A log or a witness believed another's file

## The problem

A folder names its owner, but the files in it did not. All logs have segments of the same names, and the runbook has an operator put back a good copy of a damaged one.
Another log's last segment, or another witness's state, was believed, together with its votes. [Stores had the same fault](bug-wrong-file-put-back.md).

## The fix

A stamp of 32 bits stands for the cluster and the process. It is in each segment's header, in each slot of a witness and in `abandoned-era`, in places where release 1.1.0 does not look, so it needs no format.
Another log's segment is damage, another witness's state keeps the witness from starting, and another's `abandoned-era` is ignored.

The hard part is a file without a stamp. It may be foreign, or the process's own after a rollback to 1.1.0.

- A log notes from which segment on all are stamped, in the name of an empty file. That name ends in `.spare`, so 1.1.0 removes the note when it starts.
- A witness stamps both slots before its folder is raised to format 7, and refuses a state without a stamp in such a folder.
  Commit cd3299e kept a second file for this, which had to be removed before each raise. Stamping before the raise made that file needless.

Commit cd3299e also mixed the stamp into the check value of `abandoned-era`. A rollback would have lost that era, so the stamp is now a third field.

## What cannot be seen

A file that 1.1.0 wrote has only a host number, which tells it from a neighbour's in the same cluster. One from the same host number of another cluster is believed by a log that 1.1.0 ran last, and by a witness before format 7.
The folder is then exactly what a healthy one could be. A segment whose header is damaged has lost its stamp too.

The tests are `TestAnotherLogsSegmentIsDamage`, `TestSegmentsThatWereWrittenDuringARollbackAreBelieved`, `TestAnotherWitnesssStateIsRefused` and `TestAWitnessKeepsItsStateThroughARollbackAndARaiseThatItMissed`.

Index: the last copy | another log's segment, or another witness's state, was believed
