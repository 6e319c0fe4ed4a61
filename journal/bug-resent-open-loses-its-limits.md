# A resent OPEN lost its limits to another OPEN

Index: the last copy | under RESEND an OPEN compares its limits, and an account remembers those it was opened with

**Who found it.** The manual admitted it, and an independent model showed it on real programs.

**How it showed.** `OPEN ann 0 DAILY 100 CEILING 5000` was lost, and another client's `OPEN ann 0` came first. The resent one answered 0, for which the runbook says to do nothing. Ann then took 9,500 and spent 500.

**Cause.** A resent OPEN is STRICT, and STRICT compares no limits, since ALTER may have changed them.

**Fix.** A resent OPEN gets EXISTS unless the account has the limits that it names, or was opened with them. From format 10 the record of an account's opening keeps its limits.
Comparing only the present limits needs no format, but an OPEN that had survived with a later ALTER would get EXISTS, for which the runbook says to pay in the balance again. That can still happen to an account from format 9, so this error says `only the limits differ`, and the runbook then pays nothing.
We did not let the resent OPEN set the limits itself: a user who may resend but not alter could then loosen any account.

**Tests.** `TestAResentOPENDoesNotLoseItsLimitsToAnotherOPEN`, and [the runbook's](bug-runbook-pays-a-survivor-twice.md).

**Cost.** In format 10, an account that is opened with limits has a record of its opening even if its balance is 0. The limits add 4 to about 15 bytes to it.
