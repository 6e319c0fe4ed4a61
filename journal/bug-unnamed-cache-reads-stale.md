# A cache gave stale values if its library hid its name

**Who found it.** An independent model that compared the manual with the promises. [The earlier fix](bug-go-redis-cache-reads-stale.md) had left it, with only a warning.

**How it showed.** On real processes, rueidis with `DisableClientSetInfo` read a counter through its cache in nine goroutines. Of 1,254,895 reads, 147,673 were older than an acknowledged write. With the cache off, none was.

**Cause.** The gateway refused three libraries by name, and trusted every other name, and no name.

**Fix.** It now trusts only go-redis, the one cache that we have read and tested. Any other connection gets ERR for a read that it could cache. Its writes still work, so rueidis still pays and locks at its defaults.

We also considered recognizing rueidis by its use of `OPTIN`, which would break fewer programs. But that mode is a setting, and a nameless node-redis does not use it. It was not built.

**Cost.** A program with another library's cache must turn it off even if that cache is sound, and so must go-redis with `DisableIdentity`. It loses no speed, since every reply was invalidated at once. A library that is set to call itself go-redis is believed.

**Tests.** `TestALibraryThatIsNotKnownGetsNothingToCache`, and `TestClients` with the real rueidis. The four tests of invalidation now give go-redis's name first, and demand the same replies.
