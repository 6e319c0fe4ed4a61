# Open holds crowded accounts out of a log's memory

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** With 1 MiB, a log kept 2,000 new accounts. After 10,000 holds it kept almost none. Their payments then waited for a store, and no answer changed.

**Cause.** Accounts and holds shared seven eighths of `log_memory`, and nothing was reserved for accounts.

**Fix.** Holds take at most five eighths, so accounts always have a quarter. We did not let holds give way to accounts, because a log that lacks any open hold must look up every new id at a store.

**Cost.** A cluster with very many holds and few accounts needs up to 40% more `log_memory` to keep all its holds. The default [is four times larger](bug-return-at-the-peak.md) than in 1.2.0.

**Test.** `TestOpenHoldsLeaveRoomForAccounts` fails without the fix.

Index: availability | open holds crowded accounts out of a log's memory
