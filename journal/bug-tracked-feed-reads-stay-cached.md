# Tracked reads of the feed were never invalidated

**Outdated:** [every cache is now refused](nothing-can-be-cached.md), and the gateway sends no invalidations.

**Who found it, and how it showed.** An independent model testing clients read the feed and a statement under `CLIENT TRACKING`. No invalidation ever came, and node-redis showed a stale feed.

**Cause.** Only `forward` sent invalidations, and commands that read pages do not pass through it. Each of those also had its own copy of the checks for MULTI and for the format.

**Fix.** A command's row in `session/commands.go` now says whether it reads pages and under which names, and `handleLocal` applies the row. SCAN, DBSIZE and ACCOUNTS name nothing, so they invalidate everything.
It costs a tracking connection two short messages for each read, and other connections nothing.

**Test.** `TestReadsOfPagesAreInvalidatedToo`.

Index: availability | a client cached the feed and statements for good
