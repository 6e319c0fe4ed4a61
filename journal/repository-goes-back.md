# A repository that goes back as a whole looks sound

Index: backups | a running cluster mends a repository that went back, and without the cluster nothing can show the loss

**The problem.** Receipts and the records under `ends/` show the loss of single objects. If the whole repository is replaced by an old copy, they go back with it. `verify` passes, and a restore of the newest moment lacks the later writes. A model found this by reading the code.

**While the cluster runs, nothing needed building.** We had thought that the logs would have to remember how far they had archived. But each archiver already compares the repository with its log at every turn. If its newest segment has vanished, it surveys the repository anew and uploads the missing entries again. If the logs have trimmed them, status reports a gap, and a snapshot follows. `TestARunningClusterMendsARepositoryThatGoesBackAsAWhole` now shows both.

**Without the cluster there is no fix.** The repository has the very bytes that it had when nothing was lost, and a cluster that died at that instant would have left the same. A record in the cluster does not help, since a restore is for when the cluster is gone. So this is a limit of the fault model, and `TestARepositoryThatGoesBackAsAWholeIsNotCalledSound` is expected to fail. `verify` and every restore print the newest time, which only the operator can compare with the time of the disaster.
