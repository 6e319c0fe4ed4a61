# A gateway on an empty folder did not ride out its first outage

**Who found it.** An independent model that reviewed [a fix against paying twice](bug-late-attempt-pays-twice.md#the-start-and-format-5).

**How it showed.** A gateway started while there was no leader, with no kept time or one that was older than half of `id_retention`. It opened its port after 2 s. A command that then waited for the leader got UNAVAILABLE, where a pause is promised.

**Cause.** It was the price of that fix. Take a second run, in which the gateway's time of day was ahead by `id_retention`, and it was frozen with its clock for as long
after the command came. All that the gateway sees is the same, and there the command must not run.

**What was tried first.** A time that is [kept in the folder](bug-late-attempt-pays-twice.md#the-shut-port-broke-restarts) cures every other restart. A port that stays shut until there is a leader gives clients an error too, and no reason.

**Fix.** From format 8, a log that does not lead tells the gateways the time of the last entry that its stores have applied. If that comes while the port is still shut, no command can be older, and it dates them as a kept time does.
A time that comes later is ignored, since a freeze could lie between the command and it.

On one real site whose log had restarted and whose witness was down, an INCR through an emptied gateway now waits 3.3 s and succeeds. It was refused before.

**What no fix can cure.** If no log with a serving store answers in those 2 s, the two runs above still look the same. The gateway then refuses what has waited, and says why.

**Cost.** About ten bytes in each such answer.

**Tests.** `TestAGatewayOnAnEmptyFolderRidesOutTheOutage` shows the fix. The rest still breaks the promise of a pause without an error, so the earlier expected failure is back, as `TestAGatewayOnAnEmptyFolderThatReachesNoLogRidesOutTheOutage`.

**A lead beside it, which showed no bug.** A reading had marked the line in which `keepTime` saves the time. A saved time is unsafe only if the log's time can later be lower, as after a recovery. It is saved under the era in which the server started, and a later era ignores it.
A save that fails, or a folder that is put back, leaves an older time, which can only refuse more. `TestATimeKeptBeforeARecoveryDatesNoCommand` and `TestAKeptTimeThatIsOldDatesNoCommand` show both.

Index: replies | a gateway that starts on an empty folder in an outage refuses what waits for its end
