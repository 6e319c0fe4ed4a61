# An audit passed an account that was never opened

**Who found it.** An independent model testing the operator's tools, with a mock of a gateway. No real store has been seen to invent an account.

**How it showed.** ACCOUNTS listed an account with money and no posting. The feed was whole from posting 1. The audit counted the account as older than the postings, said that it could not be checked, and passed.

**Cause.** The feed of a cluster that was upgraded to format 7, or restored from an earlier backup, also begins with posting 1. There such an account is sound. Nothing that is stored says which kind of cluster this is.

**Why it stayed open for a release.** The two clusters give the same replies, so the audit cannot tell them apart. We looked only for a way to tell, and did not think of asking.

**Options.**

| option | verdict |
|---|---|
| A field in each entry that says whether the cluster began with a ledger | It needs a format, and says nothing of the clusters that exist already |
| Show the mark that an account's record has if it is older than the postings | A record without a version counts as so marked, so an invented one could vouch for itself |
| Fail, unless the user gives `--brought-forward` | Chosen. The operator knows whether the cluster ever ran release 1.1.0, and the default passes no money that could have been traced |

**Fix.** The feed counts as whole if the replay has read posting 1, or if the cluster has made no posting. Each account that is then brought forward is a fault, whether or not it has money. The fault is noted at once, so it survives if the audit must begin again because posting 1 has lapsed meanwhile.

**What remains.** Once posting 1 has lapsed, or behind a gap, an invented account looks like an idle one. The report counts such accounts and sums their money.

**Test.** `TestAnAuditOfAWholeFeedFailsForAnAccountThatWasNeverOpened` covers an idle account, one that has paid, and a feed that is empty or has lapsed, each with and without the flag.

Index: the operator's commands | such an account looks like one from before an upgrade, so the operator says which it is
