# No repository could be made in a bucket of the same name on a new server

**Who found it.** An independent model testing the fixes to backups and the books.

**How it showed.** The object store was lost, and the cluster file named another server with the same bucket and prefix. `holdout backup` refused, and said to name a new location.

**The cause.** The guard against a second repository in an empty mount point compared the location's name for messages, which lacks the endpoint.

**The fix.** A log's note and its status have the endpoint too, and the guard compares it. The name itself stays, so that the check of the logs' keys still applies when machines reach one store by different endpoints.

**The test.** `TestTheSameBucketOnAnotherServerIsANewLocation`.

**The cost.** If an operator reaches an emptied bucket by another endpoint than every log does, `holdout backup` makes a new repository in it.

Index: availability | no repository could be made in a bucket of the same name on a new server
