# A recovery that was numbered after a false era cannot be abandoned

It took a stolen key, and a recovery that was interrupted. No answer was wrong.

**How it showed.** An independent review of [fenced-voters-revive](bug-fenced-voters-revive.md) had a gateway name an era too high to be abandoned, and then interrupted a true recovery.
`holdout recover --abandon` refused that recovery's own era, and said that the gateway which it had fenced might be stolen. That gateway waits until a recovery is finished.

**Cause.** A recovery is numbered after the highest era that any survivor names. `--abandon` accepts so high a number only just after one that the logs know, and they never knew the false one.

**Fix.** `holdout recover` applies the same bound as `--abandon` before it fences anything, and names the process that gave the number. So every recovery that starts can be abandoned.

**Cost.** We first left this open, because the refusal also stops a recovery that would have been finished. But the operator need only stop that one process, and a number so close to the end would have left few for later recoveries.

**Test.** `TestNoRecoveryIsNumberedSoThatItCannotBeAbandoned`.

Index: security | a recovery that was numbered after a false era could not be abandoned
