# The examples took a SINCE in the future

**Found by** an independent model, as a lead.

**How it showed.** A payment whose SINCE was in milliseconds, or hours ahead, was sent however old it was. If its id had been forgotten, it would be made twice.

**Cause.** The Go and Node examples checked only that the age was not too great, and a negative age passed.

**Fix.** They answer `unresolved` if SINCE is further ahead than the margin that they keep for wrong clocks. To refuse every future time would stop a retry from a machine whose clock is a second behind, which that margin makes safe.

**Cost.** One comparison for each retry.

**Tests.** `TestExamplesInGo` and `TestExamplesInNode` fail without the fix, in `heedRefusalsAndTheRetention`.

Index: availability | a time in milliseconds let the examples retry a forgotten id
