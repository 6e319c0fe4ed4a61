# The only witness returns to one of two sites

**Open.** It costs availability, and never a write.

**Who found it.** The model that fixed [a regression](bug-restart-after-the-entry-died-needs-vouch.md), in the simulator.

**How it shows.** There are two sites and one entry point. The entry point dies, then the lower-ranked site, and then the entry point returns. Writes wait for that site, or for `holdout vouch` for the witness. They also wait if the gateway returns without the witness.

**The cause.** The dead witness keeps its seat. It and the lost site are a quorum, so after its restart it might be on an old disk that has forgotten their writes.

**What was tried.** Commit 48be28b6 unseated the witness. That cured this, but a mere restart of the top-ranked log then needed an operator, even with everything back.

**What might cure both.** A panel of the top-ranked site and the dead witness would make every quorum that site plus one other host. No panel has an even size today, so the markers, the policy and the fences of `holdout recover` would all have to be checked first. It has not been tried.

**The test.** `TestTheTopRankedSiteGoesOnWhenTheOnlyEntryPointReturns` is expected to fail. It also shows that both remedies work.
