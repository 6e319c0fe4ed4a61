# The advice for a last store that did not serve was wrong

**Found by** an independent model testing the core.

**How it showed.** A store on an old image looks for a peer for some seconds, and then replays a log that has every entry. Meanwhile `holdout recover` advised restoring a backup, which would have given up writes for nothing.
And in a cluster of one site, a damaged store's status ended with "bring back one that holds them ()".

**Cause.** Both messages gave the same advice in every case.

**Fix.** Beside a log that has every entry, `holdout recover` says to run it again once the stores serve. A store that has no peer asks for none.

**Cost.** None.

**Tests.** `TestNoBackupIsAdvisedBesideALogThatHasEveryEntry` and `TestAStoreWithNoPeerAsksForNoneToBeBroughtBack` fail without the fix.

Index: the operator's commands | `recover` advised a backup beside a log that had every entry
