# A large entry after a change of voters stopped the archive

**Who found it.** An independent model testing the fixes to backups and the books.

**How it showed.** A write of 1 MiB followed a change of voters, and the object store failed just when the archive had come to that change. No site archived again, and none reported an error.

**The cause.** After a failure, the archiver reads at most 1 MiB. That read gave only the voting core's own entry. A segment must end with data, so the run was empty at every turn.

**The fix.** The archiver reads on until it has an entry with data, or reaches the released position.

**The test.** `TestALargeEntryAfterAnElectionIsArchived`.

**The cost.** One more read of the log in that case.

Index: availability | a large entry after a change of voters stopped the archive
