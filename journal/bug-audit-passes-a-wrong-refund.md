# An audit took refunds, payees, floors and states on trust

**Who found it.** A model that read the audit again after [the wrong hold](bug-audit-passes-a-wrong-hold.md). It asked of each stored value that decides a payment whether the audit would notice a wrong one.

**How it showed.** In tests of the replay, all these passed: a refund of more than was paid, a second full refund, a CAPTURE to another payee, and a floor or a state that no posting had set.

**Cause.** Each of them leaves the balances consistent with the postings, and the audit compared nothing else.

**Fix.** The replay keeps what may still be refunded of each payment, the accounts of each hold, and the terms of each account. These records are in the work directory, so its memory is bounded as before.

**Tests.** `TestAnAuditFollowsEachPayment` and `TestAnAuditComparesFloorsAndStates`.

**Cost.** Each payment takes its id and about 15 bytes on the disk. `BenchmarkReplayingTwoMillionPayments`, which leaves out the network and the parsing, went from 1.9 to 8.3 s on three cores. That adds 3.2 µs to the 7.7 that [a posting took](books.md#how-fast).

The first version also recorded the payments that are made during the replay. An audit must keep up with those or it never ends, and an export of balances would have paid for them too. They are now left to the next audit.

## What it still takes on trust

| what | why |
|---|---|
| A debit respected the floor and the state | FORCE passes both, and a posting does not say whether it was forced |
| An id paid only once | A forgotten id may rightly pay again, and the feed does not say what `id_retention` was at the time |
| A refund whose original has no postings in the feed | They may have lapsed since |

Index: old disks | an audit took refunds, payees, floors and states on trust; what it still cannot check
