# `holdout recover` passed over intact stores

Fixed. There were three ways in which the command missed a survivor that had acknowledged writes, and went on from an older site.

## One silent log hid all the others

**How it showed.** The last site had lost only its log. An older site's log was paused just after it had told `recover` its layout. The command then went on from a stale site, and gave up a transfer that a running store had. In a second run it denied a loss that a running witness had counted.

**Cause.** The survey asked five questions one after the other, under one deadline of 3 s. The paused log used all of that time in the first round, so the later rounds failed at once, and a failed question looked like a process that is gone.

**Fix.** Every question to every process is now asked side by side, with its own deadline. The plan also lists the processes that did not answer at all, so the operator can see whom it leaves out.

## A process that runs but does not answer

Separate deadlines do not help when the silent process is itself the one with the writes. A store on a hung disk can tell its layout from memory, and then fail to say what it holds.

| option | verdict |
|---|---|
| Treat it as gone | This is the same silent loss. |
| Refuse as soon as any question goes unanswered | A process that dies during the survey would stop a recovery that does not need it. |
| Survey once more, and refuse only if a process again tells its layout and nothing else | Chosen. The operator can stop that process to go on without it. |

The second survey costs up to 6 s, and happens only after a question went unanswered.

## A cluster file from before `store replace`

**How it showed.** With real processes, the last site's only store was replaced, took a transfer, and then the site's log was emptied. The log and the command were both started with the old cluster file. Release 1.1.0 went on from a stale site and lost the transfer.

**Cause.** The command learned a newer layout only from logs and from the stores that it already knew. The empty log knew only the old file, which did not list the new store. The witness and the gateway knew the new layout, but were not asked for it.

**Fix.** `reshape.StoresLayout` takes the layout of any process as a list of places to look, and returns the newest that a store with data has. To adopt a gateway's layout outright would have been shorter, but wrong: a gateway enters a recovery's era before that era begins, and the recovery may have been interrupted. A leaderless backup uses the same search.

If no process of the old file has heard of the new store, nothing can find it. The plan then lists the replaced store as not answering.

## Tests

`TestALogThatFallsSilentHidesNoOtherSurvivor`, `TestAStoreThatHangsIsNotPassedOver` and `TestAStoreThatTheClusterFileDoesNotListIsFound`, in `operator/maintenance`.

Index: the operator's commands | one silent log, a hung disk or an old cluster file made `recover` pass over intact stores
