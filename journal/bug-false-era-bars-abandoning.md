# A recovery that was numbered after a false era cannot be abandoned

**Open.** It takes a stolen key, and a recovery that is interrupted. No answer is wrong.

**How it showed.** An independent review of [fenced-voters-revive](bug-fenced-voters-revive.md) had a gateway name an era too high to be abandoned, and then interrupted a true recovery.
`holdout recover --abandon` refused that recovery's own era, and said that the gateway which it had fenced might be stolen. That gateway waits until a recovery is finished.

**Cause.** A recovery is numbered after the highest era that any survivor names. `--abandon` accepts so high a number only just after one that the logs know, and they never knew the false one.

**Test.** `TestARecoveryThatWasNumberedAfterAFalseEraCanBeAbandoned` is expected to fail.

**No fix was built.** `holdout recover` could refuse such a number before it fences anything, and name whoever gave it. But that would also stop a recovery that would have been finished.
