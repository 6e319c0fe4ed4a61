# The archive never caught up on a slow link

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The link to the object store carried 200 KB/s, ten times the log's rate. After an outage in which 9 MB were written, nothing was ever archived again.

**Cause.** The archiver sent 8 MiB whenever it had that much, and gave each upload 20 s.

**Fix.** An upload has no deadline, and is ended only if it [stands still](bug-stalled-listing-hangs-the-backup.md).

That alone is not enough. A site that lacks the next entry leaves a gap once the archive has not advanced for 23 s, and it cannot see another site's upload. So the first segment after a failure has 1 MiB, and later ones have what the link carried in 10 s.

**What remains.** Below about 45 KB/s even 1 MiB takes longer than that, so a site with a short log can leave a gap that another could have avoided. Status reports it.

**Test.** `TestTheArchiveAdvancesOnAThinLink`.

**Cost.** One more segment after each outage.

Index: backups | after an outage, a slow link never carried a whole segment in time
