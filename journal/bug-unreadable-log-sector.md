# An unreadable sector stopped a log or a witness at every start

## The problem

A log repaired damage only if a read succeeded and gave wrong bytes. A real bad sector gives EIO, and a failed checksum of the file system gives EIO or EBADMSG. Both stopped the process, at every start.
`TestAnUnreadableSectorInAnAppliedSegmentDoesNotStopTheLog` showed it for a segment that nobody needed any more.

## The fix

After either error, `blockio.ReadAt` reads again block by block, and puts zeros in place of those that fail. The existing rules for wrong bytes then decide.
Applied entries are given up as in a trim, and a log that has lost anything else is set aside and refilled by the other sites. A witness rewrites the slot, and goes on from its other one, or as a replacement disk.
A running log that cannot read an entry which it has not applied stops once, as it does for a wrong checksum, and is set aside at its next start.

Any other error of a read stops the process and changes no file. One place did not follow that rule: a process replaced its kept layout with that of the cluster file after any error.

We considered giving up the whole file at the first error. That is simpler, but one bad block in the unused end of the last segment would then cost the last site its log.

## The trap at the end of the log

Zeros at the end of the last segment look like a place that was never written. So a run of bad blocks over the last records and their receipt would have shortened the log silently.
But a power cut can also leave the block of a torn record unreadable, and refusing that would stop the last site after an ordinary power cut.
Unreadable blocks therefore pass for a tear only if they lie within the one record that may have been under way, or behind a receipt that can be read. `TestUnreadableBlocksAtTheEndPassForATearOnlyIfTheyCanHideNothing` has the cases.

As before, a last record that goes bad after a power cut has taken its receipt cannot be told from a tear. The voting rules suspect every disk of that at every start.

Index: the last copy | a bad sector stopped a log or a witness at every start
