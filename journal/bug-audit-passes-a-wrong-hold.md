# An audit passed a hold that paid out of another

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The amount in one open hold was raised in the only store, as bad memory might do. Its CAPTURE paid more than the hold's posting had set aside, out of the payer's other hold. `holdout audit` passed.

**Cause.** The audit followed accounts, and an account's held money is one sum.

**Fix.** The replay also follows what is left of each hold. None may go below zero, and a CAPTURE, a RELEASE or an expiry must leave nothing.

**Test.** `TestAnAuditFollowsEachHold`.

**Cost.** The work directory has one more record for each hold.

**What it cannot see.** No command lists the open holds, so the audit finds a wrong one only once it is drawn on. Until then a backup, or the leader's own comparison of accounts and holds, finds it. A hold whose first posting has lapsed is not followed. A POST's postings do not say whether it ended its hold, so it is checked only for taking too much.

Index: availability | an audit passed a hold that paid out of another
