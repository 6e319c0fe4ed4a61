# A stalled listing hung the backup

**Who found it.** A model that compared the code with minio-go's source. An independent model then showed it on the real programs.

**How it showed.** The object store sent half of one listing, and kept the connection open. `holdout backup` waited for good, and printed nothing.

**Cause.** Other requests had two minutes each. A listing can have any number of pages, so it had no limit.

**Fix.** The limits on whole calls are replaced by [one on each HTTP request](../internal/storage/objstore/s3stalls.go): it may move no byte for 20 s. An upload gets up to 128 s more, by its size, because what the kernel or a proxy has buffered moves unseen.
The minute for which a call is repeated now counts from its first failure. It counted from the call's start, so a long listing was never repeated.

**Test.** `TestOnlyARequestThatStandsStillIsGivenUp`.

**Cost.** A server that needs over 20 s to begin a small answer is now taken for unavailable. It used to get a minute.

Index: backups | half a listing hung `holdout backup` for good
