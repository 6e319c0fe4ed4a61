# A copy kept no progress within a busy account

**Fixed.**

**Who found it.** An independent model that tested the limits on the real programs.

**How it showed.** One account had 60 million postings. A store that was killed every 7 s never finished a copy that takes 20 s, so its site never voted.

**The cause.** Within a dataset, a copy's cursor was the number of a block, and all of an account's entries in the index of statements are one block. For the same reason the source kept one view open for the whole account.

**The fix.** In a sorted dataset the cursor also has the last key that was read, and `WalkOn` goes on behind it, from the page that has it. The source can now give up its view after any entry.

The key is in the cursor's `path`, which was empty in those phases. Earlier releases store it and pass it on without reading it, so no format changes. An earlier source begins the block again, and may move the block on beside an old key, so `WalkOn` ignores a key of another block. Splitting an account into several blocks was rejected, since a block's number is 63 bits of the account's hash, and saved sums use those numbers.

**Wrong guesses.** The test first seemed to show no gain, twice. Writes to a closed connection never fail on the simulated network, so the streams of earlier runs shared the source's rate. And a saved cursor may lag by one chunk, so a run of one chunk keeps nothing.

**What it does not cover.** The scrub still saves its sums only between accounts.

**The tests.** `TestACopyKeepsItsProgressWithinABusyAccount` and `TestAWalkGoesOnBehindAnyKeyOfABusyAccount`.

**The cost.** The source copies 17 bytes for each entry.

Index: availability | an interrupted copy began a busy account's statement again
