# The scrub said that it had repaired a store that had no copy

**Who found it, and how it showed.** `TestBackupRestoreAndScrub` failed once on busy cores, with a false alarm. A repaired partition's finding named three stores, of which two had never held that partition.

**Cause.** A store that is away when a copy is outvoted becomes a suspect too, since it may have kept a copy of the wrong one. Usually it is cleared before the repair ends.
If one comparison did both, the finding was closed with all its suspects, and an operator would have distrusted sound machines. No data was affected.

**Fix.** A repaired finding names only the suspects that have a copy. So it leaves out a store that had a wrong copy and was drained meanwhile, though its text still names that store.

**Test.** `TestAStoreWithoutACopyIsNotSaidToHaveBeenRepaired` fails without the fix.

Index: replies | a store that was only away was reported as repaired
