# A cluster file from after a forced recovery was refused by the other release

**How it showed.** An independent review rolled back to 1.0.0 and ran `holdout recover` there. The old site then did not start: its cluster file, which the new release had written, was said to be "edited by hand".
The new release said the same of a file with 1.0.0's fingerprint. So a cluster that had ever been recovered, and had fetched its file with `holdout layout`, could not be upgraded.

**Cause.** A file's fingerprint covered the era as Go prints that struct, and marks and lineages had added fields to it. No golden file has an era.

**Fix.** The text is spelt out as 1.0.0 printed it. Marks and a lineage add a line only if there are any, which takes format 6.

**Test.** `TestAFileOfTheFirstReleaseIsReadAfterAForcedRecovery`. The binary of 1.0.0 was seen to accept its file, and the review's case then held.

**Cost.** None. We searched for other checksums over a printed struct, and found none.

## The attempt to break it

An independent review read the fix, and found no hole: every field of an era is in the text, and the new line appears only with a mark or a lineage. That line still prints a struct, so a field that is added to a lineage would change it.

Index: the operator's commands | a cluster file from after a forced recovery was refused by the other release
