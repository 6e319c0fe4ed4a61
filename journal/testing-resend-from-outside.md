# Testing RESEND, changes of users and a slow store from outside

A model that wrote none of the code listed what the manual promises of three changes to the payments' path. It then ran demos on four shared cores, and judged the clients' records with checks of its own. Each row below is one run.

## RESEND

**The promises.** Lost writes give the same balances in any order, and for all clients at once. A RESEND is whole or nothing, and spends no id on a refusal. What survived is a repeat. No refusal is final during the pause. RESEND needs format 9 and a role that may use FORCE, and stands only first in a MULTI.

**The load.** Forty clients shared some 70 accounts of uneven popularity, and opened more. They sent TRANSFER, POST with legs, FORCE, ALL, HOLD, KEEP and REFUND, holds with and without deadlines, ADJUST, CAPTURE, RELEASE, ALTER to every state and floor, counters in a MULTI, and a script with a fallback.
After the loss each client followed the runbook twice over, in a random order. Four more made new payments, while the leader's log, one of its stores or a gateway was killed or frozen every few seconds.
Every account, id and key was then compared with the cluster that had been lost, plus the new payments. Statements, an export, the audit and the scrub had to agree.

| the loss | writes on the lists | accounts, ids and keys compared | result |
|---|---|---|---|
| A restore | 6,016 | 7,498 | held |
| A forced recovery, under TLS | 3,368 | 5,458 | held |
| A forced recovery by release 1.3.0, with 158 commands postponed, and then the upgrade | 4,114 | 5,432 | held |
| A restore, and a second one from a backup that was taken amid the resending | 5,092 | 5,916 | held |

A fifth run did not finish. Its faults killed the only voter's log within seconds of a forced recovery. The cluster refused writes and asked for `holdout vouch`, as the manual says, and the test had no step for that.

**What broke.** The random load found nothing. These came from reading the code and the runbook, and each was then seen on a restored demo.

| case | what happened | now |
|---|---|---|
| An application's `OPEN n 0` comes before the lost `OPEN n 500` | The RESEND answered `[OK, 0]`, which the runbook calls done, and the 500 were gone | Such an OPEN is STRICT, so the RESEND gets ERR with EXISTS |
| A lost command or MULTI has exactly 10,000 legs or keys | RESEND counted as one more, and a payroll cannot be split under its id | RESEND does not count |
| A new CAPTURE has paid the hold before the lost one is resent | The runbook said to send a POST in its place, which would pay twice | It says to read `captured` first |
| ALL in a later leg | No reply tells the amount that RESEND needs | [Open](bug-later-all-cannot-be-resent.md) |
| ALL had moved 0; an overflow in the new order; a CAPTURE above a hold that a new draw has cut; a resent thaw after a new freeze | The runbook had no step, or a wrong one | It has each |
| A retry that still says ALL | It gets IDCONFLICT, and the manual said that it is a repeat | The manual says so |

We first made every resent OPEN strict. `TestRandomHistoriesComeBackInAnyOrder` then failed, because its clients resend an `OPEN a 0` that had answered 0. That is a common habit and has nothing to lose, so only an OPEN with a balance or terms is strict.
The gateway adds the flag as it builds the transaction, since the leader fetches an account's opening only for an OPEN that has it.

The roles, scripts, a nested or misplaced RESEND, WATCH, READONLY and format 8 all behaved as the manual says.

## Files of users

**The promises.** A removed user's command gets NOAUTH unless it has run. Other users lose only a round trip, and their commands run once and in order.

Thirty-six connections pipelined numbered APPENDs, scripts, transfers, reads and SETs of 100 KB for 70 s. The file changed 147 times, 29 of them while a gateway was frozen. Meanwhile the leader was killed three times, frozen once and cut from a gateway twice, and one handover was ordered.
The lasting user's 139,063 commands all succeeded, once each and in order, and every read saw just the writes before it. None of 434 commands that got NOAUTH had run. The slowest pipeline took 3.2 s.

## A slow store

**The promises.** A connection that pays is not slowed, up to its allowance. A bulk load is. A site that cannot keep up with payments loses its vote, and regains it.

One follower's store was stopped and continued in turn, beside two connections that sent about 60,000 writes a second.

- **Payments alone** cost the site its vote within 14 s. It voted again within 8 s of the end of the fault and the load. No payer waited over 0.32 s.
- **Twelve mixes** of payments with SETs and OPENs waited at most 0.62 s beside a bulk load. They included new connections, SETs of 200 KB and 1,000 OPENs for each payment. But this proves little, because the gateway was seldom in debt.
- **The bulk load was mostly not slowed, and the site lost its vote.** Release 1.3.0 did the same. We first blamed stops of 250 ms, but stops of 100 ms changed nothing. A build that printed the leader's table showed the cause. The starved store was once silent for over a second, which clears `wasLevel`, and a store that is slower than the load never gets level again. Its lag rose from 3 s to 9 s with no debt.
  That rule spares clients when a store has stopped or restarts, so the fix is not clear. It is now part of [a known issue](bug-bulk-load-outruns-a-store.md).

Two runs with a bulk load were ended by the test's own limits on disk and memory. In one the store kept up, and in one the load fell to a sixth before the store's first silence.

## Five sites to one and back

`check/run --stories leaders-die ledger-round-trip` held with the fixes above, on 142,903 and 375,881 requests. The longest wait for a write, where service is promised, was 1.1 s.
