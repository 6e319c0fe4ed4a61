# The example clients took LIMIT and CEILING for an unknown outcome

**Found by** two independent models, testing cards and testing clients.

**How it showed.** Each client sent a refused payment again for a minute, said that its outcome was unknown, and made none of the later payments.

**Cause.** Each lists the final refusals by hand. This was the third new refusal that the lists missed. They also lacked the NOPERM for a user's patterns, which we found while fixing this.

**Fix.** The lists have every refusal, and a test takes those from the engine's own table. Listing what is *not* final would need no upkeep, but a new kind of passing error would then be reported as a refusal, although the payment may have been made. Stopping is the safer mistake.

**Test.** `goOnAfterEveryRefusal`, in `TestExamplesInGo` and `TestExamplesInNode`.

Index: replies | the examples' lists of refusals are now held to the engine's
