# Tracking that began in a MULTI missed its reads

**Outdated:** [every cache is now refused](nothing-can-be-cached.md), and the gateway sends no invalidations.

**Who found it, and how it showed.** An independent model that checked clients' records sent `CLIENT TRACKING ON`, or `CLIENT CACHING YES`, and a GET in one MULTI. The key was never invalidated.

**Cause.** Such settings take effect only once EXEC has run, and EXEC was sent under the old ones.

**Fix.** A transaction remembers whether tracking applied at any point in it, and then all its names are invalidated. Going by the last settings would miss a MULTI that turns tracking off again.
`HELLO 2` was another way to be tracked without messages, and is now refused while tracking is on. Neither has a cost.

**Test.** `TestTrackingThatBeginsInAMULTICoversItsReads`.

Index: availability | reads behind CLIENT TRACKING in one MULTI got no invalidation
