# A write that is sent again says so

Index: the books | RESEND replaces the waitlist, which guessed the original order of lost writes

## The problem

A restore or a forced recovery gives up acknowledged writes, and clients send them again. The leader took them for new writes and judged them again, so the outcome depended on an order that only the clients knew.
Release 1.3.0 guessed that order with a *waitlist*. It remembered each postponed command, held back whatever might overtake one, and gave the holds that one needed a later deadline, a *reprieve*. That took 753 lines in three files, records in the log, and a sweep by which each new leader read them back.

Every fix to it had bred another bug. Nine known issues were open at 7970acd7. Five could end in a wrong final refusal, and four blocked commands or cost a voter its seat. A run on real processes found a tenth: the count of the waitlist's bytes never fell, so after 160,000 commands had ever waited, a resent payment lost its money to a new debit.
Four wrong balances were on no list. Each needs a client that leaves the runbook's order:

| what is sent again | the payee had | the payee got |
|---|---|---|
| A RELEASE overtakes a waiting draw on its hold | 10 | 0 |
| A CAPTURE without an amount overtakes a waiting ADJUST | 120 | 100 |
| Such a CAPTURE comes before another client's ADJUST | 30 | 50 |
| A leg with ALL comes before another client's top-up | 120 | 100 |

No better guess exists. Two of the waitlist's own tests had the same state and the same first three commands, and needed opposite replies: see [the overtaken payment](bug-resent-payment-is-overtaken.md).

## The options

| option | result |
|---|---|
| Go on mending the waitlist | It cannot pass both of those tests |
| Delete it, and keep only the pause | A freeze or a debit then shuts a lost payment out. That is a weaker promise |
| One ordered replay of all lists | It is right, but closes the cluster until every client has merged its list with the others, by clocks that differ. Not built |
| **The client says that the write succeeded once** | Chosen. Card networks have a separate message, the advice, for a payment that was already approved |

A write that succeeded needs no judging. If every amount is named, the writes are additions, and those commute. So the leader keeps nothing between commands, and failovers, discarded entries and thin links cannot matter.

## Decisions within it

- **It is the first command of a MULTI, and no option of each verb.** The commands keep their bytes, so their fingerprints stay, and an ordinary retry is a repeat. A prototype set a flag wherever RESEND ran, so a script could call it, and `MULTI; TRANSFER; RESEND` excused half a transaction. Now the gateway, the leader's check of a batch and the script's `Call` each refuse that.
- **It needs the role that may use FORCE,** since a payment that never succeeded overdraws its payer.
- **Only an absence waits.** The prototype answered UNAVAILABLE to every refusal, so WRONGASSET or EXCEEDS would have been retried for ever. Those now get ERR.
- **A draw on an ended hold is paid from what is available,** where the hold's money has gone. A CAPTURE cannot be treated so, since it has no id of its own under which to record the payment. Its client sends a POST.
- **The order within one hold still matters.** In the prototype's 3,000 random histories without it, one left a CAPTURE waiting above its hold, and the others had the right balances. A draw that overtakes an ADJUST can also use the hold up. The CAPTURE then gets an error and pays nothing, and a POST in its place pays the right amount.

## The pause had to become stricter

We had assumed that the pause already made no refusal final. Reading each error path with the waitlist gone showed otherwise. A RELEASE that came before its HOLD spent the hold's id. A CAPTURE that came before its ADJUST got ERR. And a draw that came before an ADJUST could use the hold up, so that the CAPTURE got SETTLED.
All three are now postponed. So is every leg with ALL, which replaces a rule about overdue holds and two queues.
The price is that a true SETTLED waits too, since the record of a hold does not say whether it ended before the restore.

A CAPTURE without an amount still runs during the pause. Postponing it would lose new captures, since their holds would expire at the moment when they could run. So without RESEND it can still pay another amount than the first time, and the fault model says so.

## Postponing debits of held accounts lost

[A check of the changed tests](strictness-checked.md#what-is-weaker-by-design) proposed a cure without a list, for a lost payment that is sent without RESEND and waits for a hold to expire. During the pause, every plain debit or freeze of an account with money held is postponed.
We built it, in the commit "engine: try postponing debits of accounts with held money during the pause", and took it back.

- **It only moves the race.** The lost rent and the new gift both get UNAVAILABLE, and both clients retry. If the gift comes first after `resume-expiry`, the rent gets NOFUNDS as before. The old test passes only because it never retries the gift.
- **It loses writes that come back without it.** A lost MULTI or script that debits a payer and captures its overdue hold must then wait for `resume-expiry`, at which that hold expires. `TestAPartThatHadSucceededIsNotRefusedWhenSentAgain` and `TestAScriptWithAFallbackLosesNothingWhenSentAgain` failed so.
- **It stops every account with an open hold** from paying, and from being frozen for fraud, until an operator ends the pause.

Only the client knows which of the two payments is the lost one. So the limit stays. A user with the role `payments` can now be given [the right `resend`](../docs/rights.md), which was the main reason to go without it.

## What release 1.3.0 leaves behind

- **Fields 13 and 14 of `Times`** are decoded and never set. A leader of 1.3.0 that follows one of this release sees an empty waitlist, and writes each slot before it counts it, so it reads no stale record. Neither release makes a refusal final during the pause.
- **Records under `w`** stay in the stores and in backups. A backup's reader calls any record that is not lasting damage, and stores of both releases must export the same records. Erasing them would take code that runs only after an upgrade within a day of a pause, to free 64 MiB at the very most.
- **A reprieved hold** keeps its later deadline, at most 25 hours away. Only a record under `w` has the earlier one, and reading those back is the machinery that we deleted. The hold is visibly open, and the command for which it was kept may still come.

## Evidence

`resend_orders_test.go` in the engine has the waitlist's stories and the four cases above. Each is sent in every order, with and without a failover before each command, and again after two tries without RESEND in format 8. It also shuffles 400 seeded histories of 90 commands, amid failovers and discarded entries, and compares every account with the cluster that had lost them. Sixteen mutants, one for each rule, each fail at least one of the engine's tests.
`TestTheRunbookForResendingRestoresTheBooks` follows the runbook on real processes, with 16 clients and a failover. Two tests in `lab/upgrades` finish the upgrade during a pause: one after release 1.3.0 has stored a waitlist, with a rollback on the way, and one after a forced recovery in format 8.

The run that had filled the waitlist was repeated with its 180,000 waiting payments. The freeze now succeeds, and the rent is paid under RESEND. If the rent is sent without RESEND and expiry is resumed before it has succeeded, a new debit still takes its money. That is the limit in the fault model.
