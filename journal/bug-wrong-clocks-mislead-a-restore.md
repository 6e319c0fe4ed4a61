# Wrong clocks can still mislead a restore to a time

The wrong moment is fixed, and the refusals are a stated limit: see [A time is restored only where the clocks ran through it](restore-by-time.md).

**Who found it.** An independent model testing [the fix for stamps that fall](bug-restore-believes-that-stamps-rise.md).

**How it showed.** All clocks were a day behind for 10 s, and were corrected while the whole cluster restarted. A restore to a time in those seconds gave 241 payments where 85 were due, and exited 0. Right times before the fault were refused as "several moments". So were right times if the oldest snapshot was stamped ahead. Those refusals are new with that fix.

**Cause.** The log's own time leaps at the restart, so the correction looks like an outage of a day. Each time in that day then seems to mean the moment of the restart. And a time before the oldest snapshot's stamp always counts as a possible moment before that snapshot.

**Still open.** No fix was attempted, for lack of time. A leap that undoes an earlier fall should be doubted, as one that a later fall undoes already is. The earlier fix stays, since a refusal that names the positions is better than the wrong moments that it ended.

**Tests.** `TestARestartThatCorrectsTheClocksIsNotTakenForAnOutage` and `TestARightTimeHasNoRivalThatTheClocksNeverShowed` are expected to fail.

Index: availability | after clocks were behind until a restart, a restore to a time gives a later moment
