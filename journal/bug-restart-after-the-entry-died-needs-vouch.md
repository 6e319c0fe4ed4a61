# A restart after the only entry point died needs an operator

**Fixed.** It cost availability, and never a write. The fix reopens [a narrower bug](bug-only-witness-returns-to-one-site.md).

**Who found it.** An independent model that tested recent fixes on the real programs.

**How it showed.** There were two sites and one entry point. The entry point died, and 16 s later the top-ranked log restarted. With every process back, writes were refused until `holdout vouch`. Clients were told only that ash was behind chi.

**The cause.** Commit 48be28b6 [unseats a last witness that dies unasked](bug-dead-witness-keeps-its-seat.md). The top-ranked site is then a quorum by itself, so no other host can speak for its disk.
The reason misled because the crash had cost the leader some entries that it had sent but not synced, and `whyLost` named only that.

**The fix.** The layout's only witness keeps its seat while no gateway is in touch, since no client can return except through its entry point. A suspect that is a quorum by itself, and is behind another voter, now names `holdout vouch` as well.
With several witnesses in the layout, the last still loses its seat, and such a restart still needs an operator.

**The tests.** The stories `only_entry_point_dies`, with a mutant, and `loner_that_is_behind_names_the_remedy`. Both fail without the fix.

**A wrong guess, and the cost.** We took it that unseating the only witness gains nothing. The first draft of the story also killed the lower-ranked site, and failed with the fix: the witness returns as a suspect.
So the fix is a trade. We chose the side on which a cluster resumes by itself once everything is back, as it did before 48be28b6.

Index: availability | unseating the only witness made a plain restart wait for an operator
