# Nothing can be cached

**The problem.** The gateway accepted `CLIENT TRACKING`, and invalidated each read before and behind its reply, so that a cache kept nothing. That took five fixes, one for each way in which a library or a command got past the messages.
No message helps against a library that answers a read with the reply to an equal one that began earlier. Those were refused by name, so [one that hid its name](bug-unnamed-cache-reads-stale.md) read stale values: 147,673 of 1,254,895 reads.
The gateway was guessing what a client does with a reply.

| option | outcome |
|---|---|
| Trust only go-redis, by name | Built before and undone. Other clients got ERR for plain reads, long after a handshake that had succeeded |
| Refuse all tracking | rueidis and valkey-go ask for `OPTIN` at their defaults, and could not connect |
| Accept `OPTOUT`, and refuse the reads | rueidislock would start, but it waits for invalidations to learn that a lock is free, and none would come |
| **Accept only `OPTIN`, and refuse `CLIENT CACHING YES` and the command behind it** | Chosen. The client itself says what it would cache, so no name is needed |

A library that is refused in its handshake either stops with our message, as node-redis does, or turns its cache off, as go-redis does. That answers the objection to the first option.

**Two holes in the prototype.** It kept "would cache" among the settings that take effect only at EXEC, so `MULTI`, `CLIENT CACHING YES`, `GET` got its value. The flag now takes effect at once.
It also refused only reads, and the gateway cannot tell whether an `EVAL` only reads. Now every command of the cluster's is refused there.

**Cost.** rueidislock and valkeylock need `DisableCache`. That was the cheaper mode already, since each invalidation made them send a script. The libraries' names, all invalidations and `Command.Names` are gone.

**Tests.** `TestTrackingIsRefusedUnlessItIsOptIn`, `TestNoLibraryGetsAnythingToCache`, `TestCachingThatBeginsInAMULTICoversItsReads`, `TestNoCommandGivesDataToACache`, and `TestClients` with the real libraries, among them a rueidis without a name.
