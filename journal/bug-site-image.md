# A disk image from before a repair stranded a site whose log had every write

**Found by** an independent model testing [the rule for such images](bug-losing-copy-returns-after-rebuild-after.md), on real processes.

**How it showed.** A repaired store was started on an image from before its repair, and the other sites were lost. Status said that the log held "only what follows 634", and `holdout recover` advised a backup. The log had every entry, and emptying the store brought all writes back.

**Cause.** To keep the image out of service, the log gives the repair's index as its base. So the store could not know that a replay would do, and waited for a peer.

**Fix.** The log now sends its true base too. If that is the first entry, and ten surveys have found no peer, the store makes the image its previous database and replays the log, as a damaged store does. It uses nothing of the image, and deletes it only with the usual proof. Until then status names the image as the reason.

| option | verdict |
|---|---|
| Let the recovery go on from the image and the log's later entries | Not built. That serves the wrong balance |
| Send only the true base, and let the store keep itself out of service | Not built. Only the log can tell whether the repair is in its history |

**Cost.** One more field in the log's message to such a store, from format 8 on. The store still waits for a peer if the log is trimmed, since nothing then says which records are wrong. It also waits if it holds a partition in an undecided dispute, since a replay would give up its side.

**Test.** `TestADiskImageFromBeforeARepairIsReplacedFromAWholeLogWithoutAPeer` fails without the fix. It ends with a scrub, which finds no wrong record.

Index: the operator's commands | a store on an image from before a repair waited for a peer, though its log had every entry
