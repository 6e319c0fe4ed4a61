# A damaged record of the archive's end failed every verification

**Who found it.** An independent model that tested [an earlier fix](bug-lost-newest-segments-go-unnoticed.md).

**How it showed.** The record under `ends/` of a site that no longer archived was cut short. `verify` and a restore of the newest moment still failed after the manual's remedy, a full backup and a prune.

**Cause.** Only its own site replaces a record, and nothing deleted one.

**Fix.** A prune deletes a damaged record once it keeps no segment of that site and era. Sound records stay, since deleting one could race with a site that begins to archive again.

**Test.** `TestADamagedEndIsPrunedWithItsSitesLastSegment`.

**Cost.** A prune lists and reads the records.

**Left as it is.** Unreleased builds wrote format 8 without any record, and their repositories fail `verify` in the same way. They cannot be told from one that has lost its records. No release wrote such a repository, and `--until` restores it.

Index: availability | a damaged record of the archive's end failed every verification
