# An interrupted audit failed for good

**Who found it.** An independent model testing the operator's tools.

**How it showed.** An audit was killed, and run again after its next postings had lapsed. It failed with TRIMMED and advised running it again, which failed in the same way. A scheduled audit never passed again.

**The cause.** An audit begins with the postings that are about to lapse, and a checkpoint was always taken up.

**The fix.** [One rule](../internal/operator/ledgerclient/job.go) holds for audits, exports and reconciliations: work that the feed no longer continues is done anew.
The period is worked out again before any work is dropped. So a `--from` whose postings have lapsed is still refused, and only a period that begins with the oldest kept posting moves.

**The test** is `TestAResumedAuditPassesSoundBooks`.

**The cost.** Such a job loses its work so far, and not ten seconds of it.

Index: availability | a checkpoint whose postings had lapsed failed every later audit
