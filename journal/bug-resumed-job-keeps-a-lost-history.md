# Exports, audits and reconciliations went on with a lost history

**Who found it.** A model that reviewed the code for kinds of bugs. It was shown against a stand-in for the gateway, and not with real processes.

**How it showed.** A reconciliation was interrupted after its last posting, and resumed after a recovery. It matched a payment that the ledger no longer had. An export of balances kept accounts that were given up, if the new history had as many postings as the old.

**The cause.** Work was known by the cluster's id, which survives a recovery. The gateway refuses a cursor that was given up, but a job with nothing left to read never sent one, and the replay compared only the numbers of postings. A job that did get FORKED got it at every later run.

**The fix.** A resumed job first asks for its last posting, and every comparison of two cursors includes their times. If they differ, the job [begins anew](bug-interrupted-audit-fails-for-good.md).

**A mistake.** The first version began anew at every FORKED. A gap gives that error too, so an export across one read its period 20 times before it failed. Only a new gap counts now (`TestAnExportDoesNotBeginAgainAtAGapThatWasAlreadyThere`).

**The tests** are `TestWorkOnPostingsThatWereGivenUpIsDoneAnew`, `TestAnExportHasNoRowOfAHistoryThatWasGivenUp` and `TestAResumedAuditPassesSoundBooks`.

**A second case.** A running replay missed a recovery that fell between a page of accounts and its next request, and gave up only postings that it had not yet heard of. The export then had balances of the lost history, as `TestAnExportHasNoBalanceOfPostingsThatWereGivenUpUnread` showed. The pipeline that reads the accounts now also asks for the feed's end, and the replay must reach that very posting. A recovery closes every connection, so it cannot fall within a pipeline. This takes up to one more request for each 5,000 accounts.

**The cost.** Resuming takes one more request. A ledger that keeps no posting at all offers nothing to compare, so its jobs always begin anew.

Index: availability | exports, audits and reconciliations went on with postings that a recovery had given up
