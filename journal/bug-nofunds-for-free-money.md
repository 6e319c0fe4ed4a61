# A payment was refused for good, for money whose hold had expired

**How it showed.** An independent review let holds expire during an outage, and sent each payer's next payment 5 s after the deadline.
After a power cut at five sites, all 20 payments got NOFUNDS, which spends the id. After a store's restart at the last site, 14 of 20 did.
With 400,000 expired holds and a restart of the only log, so did the payer of the last hold.

**Cause.** An account's record says how much is held, but not until when. So the leader knows that a hold has expired only once a store has named it.
The [first guard](bug-flood-delays-holds.md) noticed a gap of 0.7 s in the sweep, and then stopped all commands until each store had answered, or for 500 ms at most. It failed in three ways:

- A store that was not serving yet, or was replaying the log from its last flush, answered that nothing was due, and the leader believed it.
- A backlog takes longer than 500 ms. At 300,000 releases a second, 400,000 holds take 1.3 s.
- It had to notice the gap. By reading, we found that it also missed a lost slice of an answer, a late answer to an older question, a read error in the store,
  a sweep that falls behind with no outage, and holds with very long names, which are swept with the keys.

## The options

| option | why it won or lost |
|---|---|
| Keep the guard, and start its 500 ms only once the stores have caught up | The review's trial patch. It cures the first two cases and not the backlog |
| Stop all commands until the sweep is done | Not built. Twenty million overdue holds would stop every payment for over a minute |
| Keep the batch waiting at the leader | Not built. A gateway's batches run in order, so one such payer would stop all that gateway's clients |
| Keep each account's deadlines in its record | Not built. It is exact, but a hot account may have a million holds, and existing accounts would need a migration |
| **Defer only the command, and have its gateway send it again** | Chosen. Deferral already keeps a connection's order, for values that are longer than expected |

## The fix

The leader keeps a *watermark* for each partition: the time through which every due hold is known to have ended. It starts at zero in each term, and moves only on proof.
The proof is a store's whole answer, from a position that has every hold that could be due, after all its nominees have entered the log. Nothing has to notice a fault, since each fault just leaves the watermark behind.

While the watermark is over 500 ms behind, a command is undone and deferred if a payer lacks an amount that its held money would cover. A MULTI or a script is undone as a whole.
A script is also deferred if it reads the balance of an account with held money, since it may refuse the payment on its own. Every other command runs at once, including a NOFUNDS that no release could change.
The old guard is gone, so these no longer wait for the sweep after an outage.

**Under load.** One site with two stores restarted its log after 400,000 holds had expired, on four cores of a busy machine. Then 300 clients each spent such money, by TRANSFER, MULTI or a script, while another made unrelated transfers.
Release 1.1.0 gave all 300 NOFUNDS. With the fix all 300 were paid, each once, within 1.7 s, and the unrelated transfers took 12 ms at the median and 95 ms at worst.
We feared that their attempts would slow the sweep, but with only 3 clients it took 1.9 s. In a run that shared those cores with two demos, it took 8.4 s, and the worst unrelated transfer 449 ms.

**Cost.** Each attempt of a deferred command is a round trip and a few bytes of log. If the sweep is still behind at the command's deadline, the client gets UNAVAILABLE, and the id is unspent.
Every streamed command now carries a chain number, which adds up to 4 bytes between gateway and leader, and none to the log.

**Before format 7** an answer cannot name its question, count its slices or say that the store could not search. The leader still checks the stores' reported positions and waits out a backlog, but believes the answer itself.
A gateway of release 1.1.0 sends payments outside any chain, so it gets UNAVAILABLE in place of a deferral.

**A wrong guess.** The first design had the store report its earliest open hold, which needs no count of slices. On paper, that watermark lags by two cycles of the sweep and not one.
On links of 300 ms it would have stayed behind for as long as holds kept expiring, although each was released in time.

**Tests.** `overdue_test.go` in `engine`, `sequencer` and `gateway`, and `expiry_request_test.go` in `store`.

## What an independent test found

After four minutes with most places away, the clock of the holds was 22 s behind the log's time. A power cut then gave NOFUNDS to 11 of 20 payments, 3 s after their holds' deadline.
The bound on holds that the stores have yet to apply was computed in the log's time, and compared with deadlines on the clock of the holds. So stores that lacked a hold seemed to prove that it had ended.
Each of the two fixes had been tested without the other. `TestStoresThatLackAHoldProveNothingWhenTheClockOfTheHoldsIsFarBehind` now has both.

Index: time | after an outage, a payment was refused for good for money whose hold had expired
