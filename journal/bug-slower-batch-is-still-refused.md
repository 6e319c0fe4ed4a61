# An idle cluster can refuse a part of one batch that takes over half a second to send

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** Of 200 commands sent over 0.6 s, 3 to 25 were refused, in each of three runs.

**Cause.** `SentOneBatch` allows half a second. After that the connection counts as a client that keeps its pace.

**Still open.** No fix was attempted, for lack of time. A longer allowance only moves the edge, and an existing test requires that a second of steady sending counts as a pace. A fix should ask whether the client has since fallen silent, and needs the overload runs.

**Test.** `TestOneSlowBatchOnAUsedConnectionIsNotRefused` is expected to fail.
