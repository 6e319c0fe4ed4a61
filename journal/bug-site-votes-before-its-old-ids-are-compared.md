# A returning site votes before its old ids are compared

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** In a test, a store that lacked a spent id caught up by difference, served, and called the id absent. A retry that relied on it would pay twice. The store must already be wrong with every checksum right, and we know of no fault that does that. A store that never left would be as wrong until a scrub.

**Cause.** A [catch-up](catching-up-by-difference.md#what-is-proved-and-when) compares accounts, keys and holds, and leaves old ids and postings to a scrub a minute later.

**What a fix would take.** Comparing them first would take about 40 core-minutes a store at the target size, at both ends.

**Test.** `TestAStoreThatReturnsWithoutAnOldIDDoesNotServe` is expected to fail. A whole copy has the id.
