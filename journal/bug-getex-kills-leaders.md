# One MULTI killed leader after leader

**How it showed.** A SET of 1 MiB and 3,000 GETEX of that key, in one MULTI, made the leader copy 3 GiB. The gateway sent the batch to each successor, and three to five of the five logs died.

**Cause.** GETEX copied the value before it asked the meter. A transaction goes on after the meter has refused, to learn its whole need, and keeps each copy in order to undo it.

**Fix.** GETEX uses `putDeadline`, which asks first. LOOKUP no longer copies names, which the new test found. Three more rules are for the next such fault:

- Every byte that a command copies into a record is counted where it is copied. A MULTI or a script is stopped at 64 MiB, and gets `ERR`.
- A panic in a client's command undoes that command, which gets `ERR`. The leader logs it and goes on.
- A leader that runs out of memory in another way cannot do that. So once two leaders have gone silent while they had a command that costs over 2 KiB, the gateway puts a refusal in its place in the batch.
  The batch keeps its number, so if the first form has run, its recorded replies are the answer. The refusal is therefore UNAVAILABLE, and true.

**Tests.** `TestNoCommandAllocatesMuchMoreThanItIsCharged` runs every command of the table alone, in full MULTIs and in scripts, and fails for one that it does not know. `TestATransactionThatRunsAwayIsStopped`, `TestACommandThatPanicsCostsOnlyItself`, `TestALargeCommandIsNotSentToLeaderAfterLeader`.

**Cost.** An innocent large command that is under way through two deaths of leaders gets UNAVAILABLE, and its stream may wait 500 ms to learn whether the second is dead.
A fault that exhausts memory outside records would still cost two leaders for each time that its command is sent. A leader that is back within 500 ms does not count, and a panic in a sweep still stops the leader.

**Attempts that failed.** Counting every change of leader refused commands in `TestOrderSurvivesDeferralsAndFailovers`, whose leaders step down alive. Emptying the batch would have cost its other commands an UNKNOWN.

## The attempt to break it

An independent review read the undoing of a panic and the refusal's place in its batch, and found no reply that could be false. [Eight attacks on memory](bug-unread-replies-pin-memory.md#the-attempt-to-break-it), from one host and from two, killed no log.

Index: commands and scripts | a MULTI of GETEX copied gigabytes, at each leader in turn
