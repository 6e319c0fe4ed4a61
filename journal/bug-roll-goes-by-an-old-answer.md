# A rolling restart went by old answers

**Found by** an independent model testing clients and access, by reading. Tests then showed both.

**Cause.** `deploy/roll` asked `safe-to-stop`, uploaded the binary, and then restarted the process. A failure during the upload went unnoticed. And `safe-to-stop --wait` kept its first layout for the whole wait, so it never asked a process that was added or moved meanwhile.

**Fix.** The script uploads first, and asks just before the restart. Each check takes the leader's layout if that is newer.

**Tests.** `TestRollAsksBetweenTheUploadAndTheRestart`, `TestAWaitCoversAProcessThatWasAddedMeanwhile`.

**Cost.** A second ssh connection for each process.

Index: availability | `deploy/roll` asked before its upload, and `safe-to-stop --wait` kept its first layout
