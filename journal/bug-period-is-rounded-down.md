# A period's ends were rounded down to the millisecond

**How it showed.** `--until 2027-01-08T23:59:59.999999Z` is how many reports spell the end of a day. That export lacked the postings of `23:59:59.999`, although their time is before its end. The next day's export began at midnight, so no export had them. `export balances --at` and `reconcile` share the code, and had the same fault.

**Cause.** The flags took any fraction of a second, and `UnixMilli` dropped what was below a millisecond. A posting's time is a whole millisecond, so `time < 10.5` means `time < 11`. Both ends need rounding up, and both were rounded down.

**A wrong guess.** The first suspects were dates and offsets, and then two periods that share one end. The test below found no fault in dates or offsets. Periods with one shared end had each posting once even then, since both rounded alike, but some postings were in the wrong one. So a test that only joined the files would have passed.

**Options.**

| option | verdict |
|---|---|
| Refuse a fraction of a millisecond | It breaks every program that prints its times in microseconds or nanoseconds |
| Round up in the flags | `--from 10.2 --until 10.7` would be refused as an empty period, and another caller would not get the rule |
| Round up in `ledgerclient.Period` | Chosen. Every job gets its postings there |

Go's parser also drops all digits after the ninth, so `.0000000001` became `.0`, which is on the other side of a posting. Such a time is now refused.

**One rule for Unix time.** The exports refused a number before September 2001, because it is nearly always Unix seconds. `STATEMENT ... BEFORE` took it, and answered with an empty list. Both now call `posting.ParseMillis`, as ACCOUNT with AT does. The limit moved to the start of 2000, where the virtual time of the tests begins.

**Test.** `TestPeriodsThatMeetHaveEachPostingOnceAndInThePeriodOfItsTime` cuts a history at random instants, from a nanosecond to a millisecond beside its postings. It spells each end in a random way, and checks each file against the postings' times. All four of its seeds failed before the fix.

Index: the operator's commands | a time with a fraction of a millisecond, and one rule for Unix time
