# From far away, commands went by an old cluster file

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** The operator was 240 ms from the cluster, with a file from before a site and an entry point were added. Those missed a push. `cert status` exited 0 while their gateway let a removed user write, and `authority switch` and `drop` shut them out. Status once said "HEALTHY, 3 of 2 sites voting".

**Cause.** `reshape.Refresh` gave the logs 600 ms, and then silently went on with the file. A request under TLS takes three round trips. The surveys that followed allowed 1 to 3 s, so every process of the old file answered them.

**Fix.** `cert status`, `authority switch`, `authority drop` and `finish-upgrade` use `CurrentClient`. It waits for every log, also asks the logs that it learns of, and fails if none answers. Status must work without any log, so it keeps its 600 ms, but collects again if a log reports a newer layout. For all other commands `Refresh` now waits 3 s. They still fall back on the file, because a recovery or a backup must work without a log.

A longer wait alone was rejected. A near log that has missed a change would still beat a far one that has it.

**Test.** `TestAFarOperatorWithAnOldFileMissesNoProcess` and `TestTheCurrentLayoutMayBeAtALogThatTheFileLacks`.

**Cost.** The four commands take 3 s longer while a log hangs. The others, but for status, take 2.4 s longer while every log hangs. These figures follow from the timeouts, and were not measured.

Index: availability | `cert status` passed while a removed user wrote, and `authority drop` cut off a site
