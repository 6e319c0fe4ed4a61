# go-redis's cache gave stale values if it batched its invalidations

**Outdated:** [every cache is now refused](nothing-can-be-cached.md), and the gateway sends no invalidations.

**Who found it, and how it showed.** An independent model testing the clients set `ClientSideCacheInvalidationBatchWindow`. Nine of ten reads were older than an acknowledged write.

**Cause.** [The earlier fix](bug-go-redis-cache-reads-stale.md) invalidates a read's keys just before its reply. With that option go-redis 9.24 only queues such a message, and stores the reply meanwhile.

**Fix.** Its source shows that it never queues a message which invalidates everything. So the first message is now that one. Refusing go-redis was rejected: it turns tracking on before it gives its name, so its reads would have failed.

**Cost.** None, since the cache holds nothing of Holdout's. A cache that is shared with another server's client is emptied too.

**Tests.** `TestWhatAClientMightCacheIsInvalidatedAtOnce`, and `TestClients` with the real library.

Index: availability | go-redis's cache gave stale values if it batched its invalidations
