# A returning log was trimmed before it filled a gap

**Who found it.** An independent model that tested [an earlier fix](bug-silent-log-leaves-a-gap.md).

**How it showed.** A log that was nearly at `log_size` returned with all the entries of a gap, and the gap stayed for good.

**Cause.** It caught up and trimmed within a second or two, and first looked for gaps after 5 s. The earlier test's logs were never trimmed by their size.

**Fix.** A log keeps the entries that its archiver has not yet checked, within twice `log_size` and well short of `log_limit`. A log catches up by about `log_size` at most, since the leader has no more. Looking sooner would only have narrowed the race, because the upload takes time too.

A voter that cannot use the repository keeps nothing for this. Otherwise every log would use up the margin during an outage, and have none left when it returns.

**Test.** `TestALogThatReturnsKeepsAGapsEntriesUntilItHasFilledIt`.

**Cost.** With backups, a log keeps at least about 10 s of entries, within that bound. Payments still never wait for the archive, so a fill that is slower than the cluster's writes can still be overtaken.

Index: availability | a returning log was trimmed before it filled a gap
