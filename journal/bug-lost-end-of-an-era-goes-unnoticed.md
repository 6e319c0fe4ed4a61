# The loss of the last segments before a forced recovery went unnoticed

**Who found it.** An independent model that tested [an earlier fix](bug-lost-newest-segments-go-unnoticed.md).

**How it showed.** After a forced recovery, `verify` passed without the old era's last three segments.

**Cause.** Each era has an archive of its own, but a site had one record of the end, and the new era replaced it.

**Fix.** A site has a record for each era. After the first era it is `ends/SITE.ERA.json`.

**Test.** `TestTheEndOfAnEraOutlastsTheNextErasSegments`.

**Cost.** One small object stays for each site that has archived in an era.

Index: availability | the loss of the last segments before a forced recovery went unnoticed
