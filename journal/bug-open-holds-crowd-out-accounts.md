# Open holds crowd accounts out of a log's memory

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** With 1 MiB, a log keeps 2,000 new accounts. After 10,000 holds it keeps almost none. Their payments then wait for a store, and no answer changes.

**Cause.** Accounts and holds share seven eighths of `log_memory`, and nothing is reserved for accounts.

**What a fix would take.** Holds could give way, but a log that lacks any open hold must look up every new id at a store.

**Test.** `TestOpenHoldsLeaveRoomForAccounts` is expected to fail.
