# Tracked balances were never invalidated

**Outdated:** [every cache is now refused](nothing-can-be-cached.md), and the gateway sends no invalidations.

**Who found it, and how it showed.** An independent model testing clients read BALANCE and ACCOUNT under `CLIENT TRACKING`, and got no invalidation after a payment. LOOKUP had the same fault.

**Cause.** Only the names of plain keys were invalidated. We had assumed that no library caches a command that it does not know, and a test even pinned that. An application can tell one to.

**Fix.** `Command.Names` lists keys, accounts and ids alike. Connections without tracking pay nothing.

**Test.** `TestWhatAClientMightCacheIsInvalidatedAtOnce` now demands the messages for BALANCE.

Index: availability | accounts and ids got no invalidation
