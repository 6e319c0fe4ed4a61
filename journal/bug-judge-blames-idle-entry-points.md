# The judge of a trial blamed the cluster for writes that nobody had sent

Index: how it is tested | sound runs with `--shift-to` or `--writes 0` were called BROKEN, and the runs with each flag that found it

**Who found it.** A model that ran `holdout-lab trial record`, `trial judge` and `holdout bench` with each flag of the load, in 20 combinations, on a sound demo. That followed a like fault with `--refs`, where a receipt was compared with a balance.

**How it showed.** With `--shift-to lax`, promise 5 was BROKEN: "no write was acknowledged at nyc from 3.044 s to 15.000 s". With `--writes 0` it was so at every entry point. A judge that always says BROKEN hides a real breach.

**The cause.** The judge took every gap between acknowledged writes for an outage, and did not ask whether the load was still offering any there.

**The fix.** An entry point that the load has left must serve until the shift, and until its last writes are answered. A load without writes leaves promises 4 and 5 untested; it used to keep promise 4 by default.

**The tests.** `TestAnEntryPointThatTheLoadHasLeftOwesOnlyItsLastAnswers` and `TestALoadWithoutWritesTestsNoPromiseAboutThem` failed before the fix.

**The other flags.** No other combination was misjudged. We also planted the seven bugs of `TestPlantedBugsAreCaught` under eight groups of options, which between them set every flag that shapes the load. Each of the 56 was caught by the checks that it names. That test now keeps two of those runs with `--refs`: a sound one, and one with a second outcome.

**The first fix excused too much, in two ways.** It took a report without rates for a load without writes, which failed `TestAnOutageCannotHideAcrossTwoMarks` in another package. Now only a load that states reads and no writes is excused. And an independent model that read the change found that writes which stalled just before the shift, and never succeeded, made no gap. Now the old entry point owes the whole span if a request stayed unresolved, or if its last attempt failed. `TestAShiftExcusesNoWriteThatNeverSucceeds` failed before that.

**What remains.** A rate so low that an entry point gets no write for 10 s still counts as an outage. After a shift, one unresolved request anywhere makes every entry point owe its whole span, since the report does not say where it was sent.
