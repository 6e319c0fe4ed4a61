# Format 10, and three running formats

**Problem.** The trail, rights, imports, ALTER's memo and the gateways' largest window were built as part of format 9. But release 1.4.0 had been made without them, and is format 9 too.
A cluster in that format would have used them as soon as one process was upgraded. The others refuse unknown fields and commands, and a leader of 1.4.0 would not have enforced a user's patterns.

**Decision.** All of them wait for format 10. A command now says which format it needs (`Operation.Needs`), where there was one function for format 9.

The rule had been that a binary runs in two formats. This one runs in 8, 9 and 10, since clusters of 1.3.0 must still be able to roll. That cost no code, because format 8 was running already. The tests that roll forward and back now start from each of the two releases.
From 1.4.0 every store must also take its folder back, which no test could ask of 1.3.0.

**The golden files** of format 9 were written by release 1.4.0 itself. Its history had nothing that is new in that format, so we first added limits, references, UPTO, BY, DRAWS and a leg of 0 to it.
That showed that the questions had never been put to a cluster of format 9: one pattern lacked `paid`.

**Cost.** Until `holdout finish-upgrade`, a gateway unpacks each money command to check it, as it did in format 8, and gateways do not get [equal shares](bug-unequal-shares.md) of a full leader.

Index: running it, and changing it | what waits for format 10, and why format 8 still runs
