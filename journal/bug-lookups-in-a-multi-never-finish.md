# A MULTI of many LOOKUPs never finished

**Who found it, and how it showed.** An independent model testing the core looked up 6,000 ids in one MULTI, while some of them were being paid. It was retried until its deadline, and the payment behind it failed too.

**Cause.** A read that still lacks a record after its second fetch goes through the log. This one was taken for too large for that, because its price included the records that it followed. So it fetched the same keys again and again.

**Fix.** Those records are only fetched, so they no longer count in `FitsLog`. Following the new ids too was rejected, since another is paid before each further fetch. The cost is one large read in the log, as on a connection that also writes.

**Test.** `TestManyLookupsInAMULTIFinishThoughOneIsPaidBetweenItsFetches`.

**A lead beside it, which showed no bug.** A reading of `follow` in `engine/missing.go` had marked the fetch of a payment's block, without saying why. We tried two ways to break it on one real site.
A payment, 500 others, and its refund and LOOKUP were answered rightly in one pipeline and in one MULTI, although the block did not exist when their records were listed.
A script did [fetch the block of each payroll](bug-scripts-fetch-payrolls-unpaid.md) whose id it declared, without paying for that.

Index: availability | a large read was kept out of the log, and fetched the same keys until its deadline
