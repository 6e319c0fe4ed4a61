# Setting most wall clocks moved every deadline, for good

Also the case hold-expires-early.

**How it showed.** All clocks were an hour ahead for 3 s. Every hold expired, and afterwards a key that was to expire in ten minutes (EXAT) was gone at once. Half the clocks stood still and were set right, and a hold of 20 s lasted 2.

**Cause.** One number both measured lifetimes and told the time of day, and it could never go back.

**Fix,** in format 6. The log's time is a stopwatch, and each entry, store and backup has a skew beside it. Each process tells how far its wall clock has been set (`clock.Stopwatch`). The leader ties each to the log's time, so the next one
can count the vacancy by them. A skew of zero adds no byte, and deadlines are stored as before, so those that are open at the raise, or in a backup of 1.0.0, stay as they are.

**Tests.** `TestSettingEveryClockMovesOnlyTheTimeOfDay`, `TestHalfTheClocksEndNothingEarly`, `TestAVacancyIsMeasuredByTheClocksThatRanThroughIt`, `TestBeforeTheSecondFormatTimeIsTheTimeOfDay`,
`TestTheSkewConvertsOnlyTimesOfDay`, `TestABackupKeepsTheSkew` and `TestWrongClocks`.

**Cost.** `TIME` can go back. A batch or a read is 9 bytes longer. A leap of both of a machine's clocks that its process's timers did not see is not counted. That is what makes the demo's steps harmless, and it is also what
a suspended machine sees: if half of them are suspended together, as a laptop with the demo is, lifetimes end late by that long.

## The attempt to break it

An independent review read every place that carries the skew: entries, stores, reads, backups, restores and a recovery from the stores. It found none that drops it. No test had shown that the deadlines of release 1.0.0 last.
`TestOpenHoldsKeepTheirDeadlinesThroughAnUpgradeAndABackupOfTheRelease` now does, through the raise and two power cuts, and passed at once. A forced recovery under wrong clocks was not run.

Index: time | setting most wall clocks moved every deadline, for good
