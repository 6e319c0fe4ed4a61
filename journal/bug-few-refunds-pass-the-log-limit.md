# A few refunds passed the limit on the log

**Found by** an independent model testing the ledger, on real processes.

**How it showed.** A MULTI of 13 one-leg refunds of a payroll with 10,000 legs got the ERR for putting over 4 MiB into the log. It would have put a few KiB there.

**Cause.** A refund pays for reading its original's postings as for a stored value. A write's values count towards `MaxLogBytes`, because it may copy them into the log or its reply. These postings go to neither.

**Fix.** `admitsOriginal` counts them apart, against the 64 MiB that a command may read. The gateway is still charged for all of them. In a script they count towards the script's budget, as all its work does.

**Test.** `TestThePostingsThatRefundsReadAreNoPartOfTheLog`. `TestALookupNeverNeedsALargeBlock` had pinned the wrong error for 500 such refunds, and now expects the one for reading too much.

**Cost.** One MULTI can have the leader decode 16 times as many postings as before. In one run on a shared core, 12 such refunds took 8 ms, and the most that fit, 209, took 195 ms. Other writes wait for that long.

Index: availability | the postings that refunds only read counted as log
