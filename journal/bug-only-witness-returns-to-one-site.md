# The only witness returns to one of two sites

**Open, and no fix is safe.** It costs availability, and never a write.

**Who found it.** The model that fixed [a regression](bug-restart-after-the-entry-died-needs-vouch.md), in the simulator.

**How it shows.** There are two sites and one entry point. The entry point dies, then the lower-ranked site, and then the entry point returns. Writes wait for that site, or for `holdout vouch` for the witness. They also wait if the gateway returns without the witness.

**The cause.** The dead witness keeps its seat. It and the lost site are a quorum, so after its restart it might be on an old disk that has forgotten their writes.

**What was tried.** Commit 48be28b6 unseated the witness. That cured this, but a mere restart of the top-ranked log then needed an operator, even with everything back.

**Why going on cannot be safe.** At two sites, either may go on with the only witness. So take this run:

1. The entry point is cut off, and then the top-ranked site, ash.
2. The entry point reaches chi again. The two are a quorum, and acknowledge writes.
3. Chi dies. The witness returns on its disk from the first step, and reaches ash.

Ash and the witness now have the same disks as in the bug's run, and have heard the same messages. If they go on there, they go on here, and lose chi's writes with only one old disk.
The story `only_witness_may_have_served_the_other_site` is this run. It passes, and with a mutant that believes the witness it loses acknowledged writes.

**Why no other panel helps.** The only way out is to forbid the second step beforehand, as a panel of ash and the witness would. But a leader cannot tell a dead entry point from one that is cut off, nor know which site will be lost.

| the witness | the lost site | today | with that panel |
|---|---|---|---|
| was cut off | chi | resumes | resumes |
| restarted | chi | `holdout vouch` | resumes |
| was cut off | ash | resumes | a forced recovery |
| restarted | ash | `holdout vouch` | a forced recovery |

That would trade one use of `vouch` for two forced recoveries, and break the promise above. We did not build it.

**Status now says so beforehand.** With no gateway in touch the headline has no margin, so nothing warned that both sites had become indispensable. A concern now names every voter without which the hosts in touch are no quorum.
The same rule covers [a last witness that was stopped in good order](bug-dead-witness-keeps-its-seat.md), and keeps its seat. `TestStatusWarnsOfTheLastTwoSitesWhileTheOnlyEntryPointIsDown` and `TestStatusNamesTheSitesThatAnAbsentWitnessMakesIndispensable` cover the two.

We considered ending that second stop. The leader would unseat the stopped witness, and seat it again when either site gives notice of its own stop, so that an orderly shutdown still needs no operator.
But a shutdown that stops the entry points and then cuts the sites' power would need `holdout vouch`, and a site that stops and never returns would stop writes as before. That only moves the case, so we did not build it.

**The test.** `TestTheTopRankedSiteGoesOnWhenTheOnlyEntryPointReturns` is expected to fail. It also shows that both remedies work.

Index: availability | the only witness returns as a suspect beside one site, and why it must not be believed
