# A recovery that was numbered after a false era could not be abandoned

**How it showed.** An independent review of [fenced-voters-revive](bug-fenced-voters-revive.md) had a gateway name an era too high to be abandoned, and then interrupted a true recovery.
`holdout recover --abandon` refused that recovery's own era, and the gateways stayed fenced. A witness's or a store's key did as well. By the code, a recovery that was finished could get the very last number, and none could follow it.

**Cause.** A recovery is numbered after the highest era that any survivor names, and only `--abandon` asked whether that could be true.

**Fix.** `holdout recover` asks too, before it changes anything. It refuses an era that no log and no second place knows of, if that lies beyond halfway from the clock to the last number: some 43 years ahead.
It names the process, and goes on once that is stopped. Whatever number one voice can bring about can then be abandoned, and followed.

**What would not do.** A fixed bound only moves the bug: the thief names the bound, and the next recovery refuses the gateways that this one has fenced. So the bound rises with the clock, and is past them in 4 s.
To pass over the word instead of refusing could lose writes, since a lower era gives way to a true one.

**Tests.** `TestARecoveryThatWasNumberedAfterAFalseEraCanBeAbandoned` tries each kind of key at each bound, and fails without the fix. `TestWhateverEraIsFollowedTheNextCanBeFollowedAndAbandoned` has the arithmetic,
and `TestARecoveryFollowsAFarEraThatTwoPlacesKnowOf` the honest case.

**Cost.** If a recovery was ordered by a clock over 43 years ahead, and only one place remembers it, the next one refuses until that place is stopped or the clock is set ahead again.
A thief can make the command refuse until it is stopped, as it could before by naming a number beyond the last.

## The attempt to break it

An independent review read it for an honest last site that it might strand, and found none. A log's own word is never refused, and an honest era is near the clock. A clock that has fallen back to 1970 still allows some 40 years of numbers.
A far era that only the last site's stores remember is seconded by the cluster file, if that has it. Nothing was run with real processes.
