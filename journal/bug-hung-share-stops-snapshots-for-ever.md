# A share that hung at one store stopped all snapshots

**Who found it.** An independent model testing backups.

**How it showed.** The repository was a shared directory, and one store's `open` of a file there never returned. A FIFO stood for the dead mount. The snapshot after a gap chose that site and waited for good, so no later payment became restorable. `holdout backup` did the same.

**Cause.** Requests to S3 had a limit on standing still, and calls to a directory had none. The store kept reporting that it was alive.

**Fix.** Each call to a repository's directory is given up after 30 s, plus 1 s for each 64 KiB that it moves. The repository is then unavailable, which every caller already handles for S3. After about 90 s of attempts the snapshot moves to another site. The call itself cannot be interrupted and keeps a thread, so at most 256 are under way in a process.

We considered having the store report progress instead of life. That would have helped only snapshots, and would have had to tell a hang from a throttled scan or a slow upload.

**Tests.** `TestAShareThatHangsIsUnavailable`, and `TestEverySiteIsTriedHoweverSlowlyTheOthersFail` for the move.

**Cost.** An upload to a directory is copied once more. Listing 1,000 files takes about 7 ms instead of 3 on two busy cores (`BenchmarkListingADirectoryOf1000`). A command whose own share hangs for minutes now fails instead of waiting. A process with 256 calls that never return uses no directory until it is restarted.

Index: availability | a share that hung at one store stopped all snapshots
