# A CAPTURE that a restore gave up could not be sent again

**How it showed.** A hold was open when a backup was taken, and was captured in time afterwards. The cluster was then restored. Writes after a backup are lost, and clients are told to send them again.
But the restored cluster's first act was to expire the hold, whose deadline had passed meanwhile. The repeated CAPTURE got SETTLED, and the payer had the money back for goods that had been delivered.

**Cause.** The cluster cannot tell a hold that was abandoned from one whose CAPTURE it has lost. It guessed, and a release cannot be undone.

**Options.**

| option | verdict |
|---|---|
| Do not count the time since the backup | A hold that had ten seconds left would still expire before any client had reconnected |
| A fixed period of grace | Nobody knows how long a replay takes |
| Pause expiry until an operator resumes it | Chosen. Late is allowed, and early is not |

**Where the pause is kept.** It is a flag in each entry's header, so failovers, restarts and further backups keep it. A restore sets it in the times that the stores start from.
A line in the cluster file would have differed between machines. `holdout resume-expiry` returns only when an entry without the flag is released.

**A forced recovery needs the same.** It gives up the last writes, often after minutes without a leader, and it can never prove that it gives up none. So each entry also names its era,
and a leader whose last entry is of an earlier era pauses expiry before it runs any command. That holds even if `holdout recover` is interrupted.

**Older formats.** Format 6 cannot carry the flag, and every backup that exists at this release is of format 6 or 5. So a restored cluster now gets the binary's newest format, where it used to keep the backup's.
The way back to 1.1.0 is to restore with 1.1.0. A recovery in format 6 cannot pause, and says so.

**NOFUNDS during the pause.** Our first plan called no hold overdue while paused, so that NOFUNDS was final. But the replay may contain a payment that had spent the money of a hold which really did expire.
That would have spent its id on a refusal. So the leader still asks each store whether it has any due hold, with a limit of one, and releases none.
If one has, a payment that held money could cover gets UNAVAILABLE at once, which names the command.

**Keys are not paused.** They serve as locks, sessions and one-time codes, for which living too long is the harmful error, and a lost SET can be sent again whether or not its key has expired.
A lost EXPIRE or PERSIST cannot: that key is gone, as it was before this change.

**Tests.** `TestACaptureThatARestoreGaveUpCanBeSentAgain` and `TestACaptureThatARecoveryGaveUpCanBeSentAgain` on real processes, and `pause_test.go` in the engine.
The earlier tests and stories that restore or recover now run `holdout resume-expiry` afterwards, as an operator must.

## What an independent test found

Both faults needed only the runbook's own steps.

- **A replayed payment was refused for good.** Ann had paid Bob with the money of an expired hold, and Bob had paid a shop. In the replay Ann's payment got UNAVAILABLE, so Bob lacked the money, and he had none held.
  His payment got NOFUNDS, which release 1.1.0 would have paid. We had looked only at the payer's own holds. Now no NOFUNDS is final while expiry is paused and any hold is overdue. So declines are UNAVAILABLE until the operator resumes expiry.
- **A script that captured a hold and read the payer's balance could never be replayed.** Reading a balance with held money counted as depending on the sweep, so the script was refused during the pause, and its hold was gone after it.
  During the pause a script now sees the balances that BALANCE shows.

## A recovery denied that it had paused expiry

On an upgraded cluster, `holdout recover` ended by saying that overdue holds expire at once, and never named `holdout resume-expiry`. It went by the format in the cluster file, which an upgrade leaves as it was.
It now goes by the survivors' layout. A test with real processes found this, and `TestARecoveryHasTheFormatOfTheSurvivorsAndNotOfTheClusterFile` covers it. No other command read the format from the client's cluster file in this way.

Index: the operator's commands | a CAPTURE that a restore or a recovery gave up could not be sent again
