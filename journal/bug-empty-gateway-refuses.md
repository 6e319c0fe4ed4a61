# A gateway on an empty folder did not ride out its first outage

**Partly open.**

**How it showed.** A gateway starts while there is no leader, with no kept time or one that is older than half of `id_retention`. It opens its port after 2 s. A command that then waited for the leader got UNAVAILABLE, where a pause is promised. It took no effect.

**Cause.** It is the price of [a fix against paying twice](bug-late-attempt-pays-twice.md#the-start-and-format-5), which is the worse bug. Only a leader told a gateway the log's time, and without that nothing shows a command's age.

**Fix.** Others recall a time that the log has reached, and that serves as a kept one does.

- Any log puts the time of the furthest entry that a store has reported, but no later one than its own last entry has, into its answer to a gateway that has answered nothing yet. That is part of the message's tail, so it does not wait for format 6.
- *(format 6)* Until it has heard a leader, a gateway also asks the witnesses, which give the last time that a leader told them. It believes only what two of them bear out, since one key may be stolen. A witness takes no time from a gateway.
- Both tell only a time of the present era. It dates only what comes after it: if the port was open already, all that came before is refused, as it would have been later.

A time that is too early only makes the gateway stricter. So the rule against paying twice is as before: a command runs only if the first leader's time is within half of `id_retention` of one that the log had reached before the command came.

**Tests.** `TestAGatewayOnAnEmptyFolderRidesOutTheOutage`, `TestALogThatCannotLeadTellsANewGatewayTheTime`; and that it reopens nothing, `TestARecalledTimeHidesNoFreeze`, `TestOneWitnessDatesNoCommand`, `TestAGatewayIsToldOnlyTheTimeThatALeaderOfThisEraGave`.
On the demo, a gateway was emptied and started with three sites of five dead, and again with all five dead. A command that waited for their return got UNAVAILABLE both times before the fix, and its answer both times with it.

**Cost.** Some 12 bytes in a log's answers to a gateway, until that has answered something. Two more routes, between gateways and witnesses, used ten times a second until a leader is heard.

**Attempts that failed.** A time that is [kept in the folder](bug-late-attempt-pays-twice.md#the-shut-port-broke-restarts) cures only restarts. A port that stays shut until there is a leader gives clients an error too, and no reason.

## What remains

A command that comes before the gateway has been told any time is still refused. `TestAGatewayThatHasBeenToldNoTimeRidesOutTheOutage` is expected to fail.

**If nobody has answered the gateway, no fix exists.** Take two runs in which the cluster does the very same, for a long time. In the first, the gateway starts just before a leader is back, and gets a TRANSFER.
In the second it started `id_retention` earlier, behind a cut, with a time of day that was ahead by as much. It got the same TRANSFER, and was frozen with its clock until that moment. Its client paid through another gateway, and the id has been forgotten.
The folder was empty, the clocks read the same, and no message passed before the command. So neither the gateway nor anybody else can tell the runs apart. In the second the command must not run, and so it cannot in the first.
One witness changes nothing, if its key may be stolen: in the second run the thief says what the witness said in the first.

The proof does not cover two narrow cases: witnesses that have themselves restarted in the outage, and a restarted log that hears no store. They tell nothing, though they could be made to from their disks. That was not built.
Nor does a log tell anything while it has no entry with a time, as on a new disk: one store's word alone may be a thief's.

## The attempt to break it

An independent review wrote the first test and the argument.

Another attacked the fix, by reading alone, and found no way to a second payment without a thief. A time from a stale log, an old disk or a witness is only earlier, and so stricter. Processes of different eras exchange no such word, and a log checks the era of its store's entry.
A word that was held up in a frozen gateway's socket is earlier too. But it found one way with a thief, which a third review has closed.

**A store's key could give a new gateway a later time.** A log passed on the time that a single store reported. That would hide a freeze of the gateway and its clock before its first leader, so a late attempt could pay twice.
A log now tells no later time than that of its own last entry, of this era. `TestAStoresKeyCannotTellANewGatewayALaterTime` fails without that, with a time that is a day ahead. The second payment itself was not staged.
It costs each log a look at its last entry ten times a second, which is from memory but after a start. A log that is far behind tells an earlier time than before, which is only stricter.
By reading, a new leader whose log has no entry with a time still takes the time from a store. That is among [the lies that a store can tell the leader](../docs/security.md#between-processes).
