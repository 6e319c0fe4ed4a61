# A returning site voted before its old ids were compared

The cost below is gone: both ends now answer from [saved sums](saved-sums.md).

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** In a test, a store that lacked a spent id caught up by difference, served, and called the id absent. A retry that relied on it would have paid twice. The store must already be wrong with every checksum right, as after bad memory. A store that never left is as wrong until a scrub.

**Cause.** A [catch-up](catching-up-by-difference.md#what-is-proved-and-when) compared accounts, keys and holds, and left old ids and postings to a scrub a minute later.

**Fix** *(format 8)*. Before a partition's difference is sent, both ends sum the ids that it will leave out, at the same time and with the scrub's digest. If the sums differ, the receiver fetches all of that partition's ids and postings.
It keeps its own too, because the source may be the one that is wrong. An end that has no room to sort its ids [sums them in memory](bug-low-space-spoils-a-return.md).

| option | why not |
|---|---|
| Vote at once, and answer for no absent id until a scrub | The site would count as a copy, and could take no payment if it became the last |
| Keep running sums as ids are appended | An archive may hold an id twice, and such a sum says what was appended and not what is there |
| Compare old postings too | No payment depends on them, and a store keeps the first posting of each number, so fetching them would mend no wrong one. They are still left to the scrub |

None of these was built.

**Cost.** Both ends read all their ids, and a source that clients are waiting for rests as it does in any copy. Payments do no more work.
With `bench/regrow --accounts 300000 --writes 70000 --duration 20s` on three shared cores, a return took 1.7 and 1.0 s before, and 1.6 and 1.4 s after, which is within the noise.
It grows with the ids that are kept. `BenchmarkSettledID` sums one in 323 ns, so a store with the target's 3.1 billion needs 17 core-minutes at each end, and more to read them. That runs beside the check of its files, but will often outlast it. We did not measure that size, or a return at the peak.

**Test.** `TestAStoreThatReturnsWithoutAnOldIDFetchesItBeforeItServes` was an expected failure. `TestAStoreThatReturnsIsSentOnlyWhatHasChanged` shows that equal ids are not sent.

**A fault of this fix.** The comparison holds a view while it waits for the source, and closing the database waited for that view on a mutex. A simulated connection wakes its reader by a timer, and virtual time stands still while anyone waits for a mutex, so 2 of 192 schedules of `TestSchedules` hung. Closing now polls for its users instead.

Index: availability | a returning site voted before its old ids were compared
