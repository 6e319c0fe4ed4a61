# `recover` denied a loss

**How it showed.** A leader was cut off with 50 writes that nobody else got. Its successor acknowledged a transfer, and was lost. `recover` gave that up, and said that no survivor knew of a write that it lacked.

**Cause.** It compared the counts of writes of two different histories.

**Fix.** Counts are compared only within a term. A position of another term that the era does not keep is reported as a loss that may not be countable. The time from which clients must send again is then that of what the founder knows to be committed, not that of its log's end.

**Tests.** `TestALossIsNotDeniedByCountingAnotherHistorysWrites`.

**Cost.** It may warn of a loss where the later term had no writes.

## The attempt to break it

An independent review compared the count with what clients had been told, in recoveries from stores. It was exact where running stores went back, and a true lower bound where they had crashed. Two histories were only read about, not run.

## A witness forgot its count

In a later run, the last site's stores were stopped before its log was lost. The plan showed the witness with 0 writes, where the stores had 40 million. Had those stores been lost too, a recovery from an older site would have said that no survivor knows of a lost write.

A leader takes its tally from the furthest store that serves, so it has none once all have stopped. Its next heartbeat overwrote the witness's count. A witness now keeps the higher count, until a forced recovery begins a new era.
To keep the count at the leader instead would not survive that log's restart. `TestAWitnessDoesNotForgetWritesThatItHasCounted` fails without the fix.

Index: the operator's commands | `recover` denied a loss that witnesses knew of
