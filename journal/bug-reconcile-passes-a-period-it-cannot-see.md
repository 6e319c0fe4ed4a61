# A period without postings was taken for one without payments

**Who found it.** An independent model testing the books.

**How it showed.** A file that lacked a payment passed in three cases: all postings had lapsed, an upgraded cluster had made none yet, or the period began before the upgrade and ended after it.

**The cause.** A period was refused only if a later posting was kept and the period had none. An empty feed, and a period that was partly covered, passed that test.

**The fix.** A period without `--from` must have a posting. One that begins before posting 1 needs proof that no money moved before that posting.

The feed of an upgraded cluster begins with number 1, as a new cluster's does, and no reply says which of the two it is. Refusing every such period would have made a new cluster's first day impossible to reconcile by its date.
Storing the difference would not have helped the clusters that are already upgraded. But a payment needs accounts, and accounts are never deleted. So [the proof](../internal/operator/replay/older.go) is that every account has the posting that opened it.

An export of such a period is still written, with its notice, since it has exactly the period's postings and gives no verdict.

**The tests** are `TestAPeriodWhosePostingsHaveLapsedIsRefused` and `TestAPeriodMayBeginBeforeTheFirstPostingOnlyIfNoAccountDoes`.

**The cost.** Reconciling a period that begins before the first posting reads the whole feed and all accounts, and that part is not resumed after an interruption. No other period pays for it.

Index: availability | a period without postings was taken for one without payments
