# A MULTI of many LOOKUPs never finished

**Who found it, and how it showed.** An independent model testing the core looked up 6,000 ids in one MULTI, while some of them were being paid. It was retried until its deadline, and the payment behind it failed too.

**Cause.** A read that still lacks a record after its second fetch goes through the log. This one was taken for too large for that, because its price included the records that it followed. So it fetched the same keys again and again.

**Fix.** Those records are only fetched, so they no longer count in `FitsLog`. Following the new ids too was rejected, since another is paid before each further fetch. The cost is one large read in the log, as on a connection that also writes.

**Test.** `TestManyLookupsInAMULTIFinishThoughOneIsPaidBetweenItsFetches`.
