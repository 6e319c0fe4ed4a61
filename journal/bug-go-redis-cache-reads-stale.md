# Clients' caches gave stale values

**Outdated:** [every cache is now refused](nothing-can-be-cached.md), and the gateway sends no invalidations.

**Who found it, and how it showed.** An independent model that checked clients' records turned on go-redis's cache, with sites close together. Three of four reads after another client's acknowledged write gave the old value.

**Cause.** The invalidation followed the reply. We had assumed that a client reads both together, but go-redis reads an idle connection only every 5 ms.

**Fix.** A read is invalidated before its reply too. go-redis then drops its reservation, stores nothing, and has each waiting goroutine ask for itself. The second message stays, for clients that ignore one about a read under way.

**What no message can fix.** The source of node-redis 6.4 and rueidis 1.0.80 shows a second fault. A cached read takes the reply to an equal read that is already under way, which may be from before a write that was acknowledged in between.
rueidis never drops such a pending entry. node-redis does, but only once it has read the message, and the server cannot know when that is. valkey-go is a copy of rueidis.

| option | |
|---|---|
| Refuse all tracking | It is the simplest. But rueidis could not connect at its defaults, so an upgrade would stop the payments of programs that never cache. |
| Send the first message as soon as the command arrives | It narrows the window for node-redis, and does nothing for rueidis. |
| **Refuse those libraries what they would cache** | node-redis gives its name first, and is refused tracking. rueidis gives it afterwards, so its cached reads are refused. Its locks use only scripts, and still work. |

**Cost.** Programs that use those three caches must turn them off, and lose nothing by it. A library that hides its name cannot be recognized.

**Tests.** `TestWhatAClientMightCacheIsInvalidatedAtOnce`, `TestALibraryThatSharesReadsGetsNothingToCache`, and `TestClients` with the real libraries.

Index: availability | go-redis used a value before it read the invalidation, and three other libraries share reads
