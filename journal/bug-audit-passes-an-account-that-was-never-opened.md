# An audit passes an account that was never opened

**Who found it.** An independent model testing the operator's tools, with a mock of a gateway. No real store has been seen to invent an account.

**How it showed.** ACCOUNTS listed an account with money and no posting. The feed was whole from posting 1. The audit counted the account as older than the postings, said that it could not be checked, and passed.

**Cause.** The feed of a cluster that was upgraded to format 7, or restored from an earlier backup, also begins with posting 1. There such an account is sound. Nothing that is stored says which kind of cluster this is.

**Why it is open.** The two clusters give the same replies, so no change to the audit alone can fix this. Failing both would fail every upgraded cluster until its first posting has lapsed. A fix takes a new field in each entry, which says that the cluster began with a ledger, and a place for it in `XINFO BOUNDS`. That has not been tried.

**Test.** `TestAnAuditOfAWholeFeedFailsForAnAccountThatWasNeverOpened` is expected to fail.

Index: availability | such an account looks like one from before an upgrade
