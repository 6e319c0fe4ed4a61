# A log that had loaded its ids beside payments went cold days later

**Who found it.** A model, by reading the filter while it worked on [the speed of loading](warming.md). No run had lasted long enough to show it.

**How it would show.** Some days after a log's restart, `holdout_log_memory_full` turns 1, though `log_memory` is as large as the manual asks. The log then proves no random id new for the rest of a retention, which is 35 days by default. No answer is wrong.

**The cause.** The filter drops a generation whole, once its latest id is forgotten. Loaded ids and the log's own went into the same newest generation. So one payment during the load kept each generation of old ids for a whole retention more, while the new ids needed as much room again. The oldest generation was then dropped for want of room, and the filter counted as incomplete until the latest id in it was forgotten.

A scan that broke off had a similar cost: its ids stayed, and the next scan added them all again.

**The fix.** Each scan loads into a series of generations of its own, which is freed if the scan breaks off. The filter drops whichever generation of any series is the first to be forgotten.

**The tests.** `TestAFilterThatWasLoadedBesidePaymentsNeedsNoMoreRoomThanItsIDs` gives the filter a quarter more than its ids take. The old code lost ids after 17% of a retention. `TestAScanThatBreaksOffProvesNothingAndLeavesNothing` also fails on the old code.

**What it cost.** A lookup reads the log's generations and its partition's loaded ones. In format 10 a store tells how many ids are left, so that is about one cache line more for an id. In formats 8 and 9 the loaded generations grow by eights, which makes it about three. We did not time that.

Index: availability | old and new ids shared generations, so the filter needed twice its room
