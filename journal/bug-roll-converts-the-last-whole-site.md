# A roll converted the last whole site

**Fixed.**

**Who found it.** An independent model that tested upgrades on the real programs.

**How it showed.** One of three sites had a dead store, or a dead log. `deploy/roll` without `--last-site` converted both other sites for good, and exited 0.

**The cause.** A site counted as the way back if any unconverted store of it answered.

**The fix.** Some other site must have every partition on unconverted stores, as of what the leader has released. That is measured before the scrub, and again after it. Passing on the names in `--ignore` would have relied on the operator to name every broken site.

**The test.** New cases in `TestEachLaterSiteAwaitsAScrubAndTheLastOneARequest`.

**The cost.** The refusal takes 3 s, in which the other stores may catch up.

Index: the operator's commands | a broken site counted as the way back from an upgrade
