# A short history forgets where it left the true one

**Open, and made rarer.** It is known from the design, and has not been seen on a running cluster.

**How it shows.** Several old disks, or one that was wrongly vouched for, lead for a long time while nobody who knows better is in touch. The log is trimmed, and restarts.
When those return, their position passes for one of its own past, and they are overwritten.

**The cause.** [A log keeps the starts of 256 terms](bug-two-old-disks.md), and gives an older position the benefit of the doubt. Otherwise a store that has long been away would stop a sound cluster.

**What was done.** The oldest start used to go first, so 256 elections were enough. But a history splits off only by a leap of its term, so those starts now go last.
It takes between 128 and 256 leaps, or over 100,000 ordinary elections. To keep every start would put a list without a bound into each snapshot. In format 5 none is kept across a restart.

**The tests.** `TestAShortHistoryIsFoundOutAfterManyElections` in `voting` fails without that. `TestAShortHistoryIsFoundOutAfterHundredsOfPowerCuts` is an expected failure.
