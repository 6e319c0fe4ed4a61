# A setting that the file accepted broke a promise

**How it showed.** With `lag_bound = "2m"`, a voter on thin links kept its seat while over 15 s behind. The other two died 16 s apart, and an acknowledged payment was gone.
In the case short-lag-bound-wedges, with `"1s"`, a leader that had gone deaf proposed to drop the other site while its lease still ran. Nobody could finish that change, and writes stopped.

**Cause.** The file took any positive value, though promises 1 and 5 rest on it.

**Fix.** It must be from 2 s, a third of which outlasts any lease, to 5 s. We did not allow 10 s: a stalled leader gives way only after the lag bound, and promise 5 has 10 s in all.
`command_deadline` must be at least 100 ms. A file of format 6 is refused by name, with the range. One of format 5 may belong to a running cluster,
so its value is moved to the nearest end of the range, and every process and command that loads it says what to change. That needs no raise of the format.

**Tests.** `TestASettingThatBreaksAPromiseIsNeverUsed`; and `TestExtremeSettingsKeepThePromises`, which fails hosts one by one at each corner of the accepted timing. It passed 3,000 seeds.

**Cost.** A cluster that ran with a longer bound drops a laggard sooner.

## The attempt to break it

An independent review started a real cluster of release 1.0.0, one site and two entry points, with `lag_bound = "2m"`, and another with `"1s"`. The new `holdout status` warned before the roll.
Every process was rolled, the format was raised, and every process was restarted twice on its unchanged file. The processes warned, and writes went on after each step. No document, test or benchmark of the project uses a value that is now refused.

A later review took out the amendment, each refusal and each end of the range. `TestASettingThatBreaksAPromiseIsNeverUsed` failed each time. `TestExtremeSettingsKeepThePromises` passes with a range of 1 s or of 2 minutes too, so it does not show the bug itself.

Index: availability | settings that the cluster file accepted, and that broke promises 1 and 5
