# A cache gave stale values if its library hid its name

**Fixed by [refusing every cache](nothing-can-be-cached.md).** What follows is from before that.

**Who found it.** An independent model that compared the manual with the promises. [The earlier fix](bug-go-redis-cache-reads-stale.md) had left it, with only a warning.

**How it showed.** On real processes, rueidis with `DisableClientSetInfo` read a counter through its cache in nine goroutines. Of 1,254,895 reads, 147,673 were older than an acknowledged write. With the cache off, none was.

**Cause.** The gateway refuses three libraries by name, and trusts every other name, and no name. The stale read never reaches the gateway: the library answers it with the reply to an earlier one.

**The attempt that lost.** Commit 92e9b50f trusted only go-redis, the one cache that we have read and tested. Any other connection got ERR for a read that it could cache. That cured this case.
But it broke every sound client that uses tracking as the manual of 1.2.0 allows: other libraries, plain RESP3, and go-redis with `DisableIdentity`. Those would fail at their defaults, while this bug takes a changed setting in the libraries that we know. So it was undone.

We also considered recognizing rueidis by its use of `OPTIN`, which would break fewer programs. But that mode is a setting, and a nameless node-redis does not use it. It was not built.

**Why it stays open.** A nameless client that shares reads can send the same bytes as one that does not. So the gateway must refuse both or neither.

**Test.** `TestALibraryThatHidesItsNameGetsNothingToCache` is expected to fail.

Index: availability | a cache gave stale values if its library hid its name; open
