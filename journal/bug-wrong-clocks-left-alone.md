# Wrong clocks that are left alone are believed

**How it shows.** Three clocks of eight gain a tenth, and the other five places fall silent. After a minute, a lifetime ends 6 s early.
`TestWrongClocksThatAreLeftAloneEndNothingEarly` is expected to fail. Links whose round trips are near a second can [do the same](bug-stale-answers-bear-out-a-slow-clock.md#the-bound), since their places drop out of touch.

**Why no fix exists.** Take a second run, in which the five have died, the three run right, and a tenth more time has passed. Every message and every reading at the three is the same.
In that run the last site and its witnesses must stay writable, and release a hold within a second of its deadline. So they release it in the first run too, which is early. The same holds for a wrong time of day after a power cut that only those three return from.

The argument does not cover slow links, whose late answers do tell the two runs apart. Those are three times slower than the cluster requires, and we have not tried to use them.

## The attempt to break it

An independent review wrote the test and the argument. It found one case that was wrongly left to this limit, and [fixed it](bug-recovery-forgets-the-stopwatches.md).
