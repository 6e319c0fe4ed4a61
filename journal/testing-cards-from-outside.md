# Trying to pass a limit and to refund too much, from outside

One model wrote [card holds](card-holds.md), [limits](spending-limits.md) and both of their reference models, so one misreading could have been in all three.
Another model wrote a third from the contract, before it read the engine, and compared that with a demo of five sites without delays, through redis-py 4.3.4. Its scripts are not kept.

## What was tried

| run | size | result |
|---|---|---|
| Random histories of 80 commands on three accounts: every kind of debit, ALL, legs of 0, tips, KEEP, LATE, BY, UPTO, FORCE, refunds by each id and with DRAWS, and changes of limits, zones, floors and states. They ran alone, in a MULTI, in a script or under RESEND, with retries. ACCOUNT, LOOKUP and HOLDS were compared after each command | 12,000 commands | no difference |
| Bad options, the order of refusals, expiry, the largest amounts, a POST of 4,000 legs and its refunds | 225 commands | the two findings below |
| 48 clients at three gateways raced for 400 daily limits, 400 ceilings and 400 holds that each had four ways to a refund. The leader's site was killed twice | 71,863 commands in 16 s | No bound was passed, and 643 were reached exactly. Each bounded sum was what the replies added up to |
| All clocks stepped a day ahead, a day back, into the next month and back again, with holds open | 21 commands | as the manual says |
| With `id_retention = '10s'`: late payments refunded after their hold was forgotten and its id used again. Then all five sites were killed and started, and paused past a hold's deadline | 62 commands | as the manual says |
| A backup and its restore, with limits, open holds and refunds. UPTO, RESEND and refusals while expiry was paused, and after it was resumed | 25 commands | as the manual says |

`holdout audit` passed after each. Not tried: disputes, the role `payments`, and an upgrade from format 8.

## What was found

**A mistake read as a final refusal.** redis-py drops the leading `ERR`, so `OPEN x 0 CEILING -1` raised `CEILING must be zero or ...`. The script took the first word for the code, as an application would, and saw a refusal that spends the id.
The error before format 9 began the same way. Both now begin with "the option", which `TestNoMistakeReadsAsTheRefusalCEILING` checks.

**A hold can come off sums that never had it.** Open an account with `DAILY 100`, hold 100, remove the limit and set it again. Then pay 100 and release the hold. `spent_day` is 0, and another 100 may be paid.
That follows the rule, since the hold was granted and counted today. It takes two ALTERs, and the excess is at most what was held then. Telling old sums from new would need a generation in the records of accounts and holds. That was not built, and the manual now names the case.

## A wrong guess

A first run of 4,800 commands differed once. The new model gave sums no day until the first debit. The engine dates them when they start, so after a ZONE that goes back a day, a debit counts for the later day.
Starting is a change of the sums, and that reading grants less. So the model was corrected, and the table has the run after that.
