# The audit failed sound books after an id was used again, and hid what it could not check

**Found by** an independent model testing exports and audits. The blind spots were known from earlier entries.

**How it showed.** A quiet ledger forgot the id of its last payment, and its next posting was a HOLD with that id. A refund of that hold was a FAULT, and `export totals` wrote nothing until the postings lapsed.

**Cause.** The replay ended a payment only when the id changed. So the old payment's record was written late, over the hold's. Two transfers were likewise summed, which would have passed too large a refund.

**Fix.** A command ends by its `part`. Older postings have none, and nothing in a single posting tells its format, so there the time decides: one command has one time, and two uses of an id are a retention apart.

**The blind spots.**

| the audit passed | now |
|---|---|
| too large a refund, once its original's id was used again | A fault. A new use moves the earlier record aside, and links to it |
| an id that paid twice | Counted, with the soonest. It is no fault, since the postings do not give the retention of their time |
| a debit past a floor or a freeze | Counted, with the first. It is no fault, since a posting does not tell of FORCE or RESEND |
| refunds and captures whose original or hold has lapsed | Counted as not checked |
| an invented account, once posting 1 has lapsed | Counted as brought forward, as before |
| passed limits, a wrong record of an open hold, and a refund without DRAWS of all that its hold paid | Still unchecked, and the report or the manual says so. The last needs a mark in the postings |

**Tests.** The cases with a pause in `TestAnAuditFollowsEachPayment`, and `TestAnAuditSaysWhatItCouldNotCheck`.

**Cost.** Each payment's id is now read from the work directory before it is written. `BenchmarkReplayingTwoMillionPayments` took 19.1, 25.6 and 16.9 s, in turn with 9.7, 15.8 and 11.5 s before, on two busy cores. It leaves out the reading of the feed, and those reads use all cores. An export of totals pays the same.

Index: the books | two uses of one id were taken for one payment; what an audit cannot check
