# A process that missed the file admitted a removed user

**From format 9, [the leader turns a removed user away](leader-turns-away-a-removed-user.md).** The rest is a limit of the fault model. What follows is from before that.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** A process whose copy of the new file broke off went on admitting the removed user. So did one that got no copy.

**Cause.** Each process went by its own file alone.

**Fix.** The file has a serial number, in a comment that earlier releases skip. From format 8, a log shows its file whenever it compares layouts, and calls every peer when the file changes.
A process admits only the users who stand alike in its own file and in the newest that a log has shown.

| option | why it lost |
|---|---|
| Refuse everybody after a bad copy | A typo would become an outage, and it does nothing where no copy came |
| Adopt the log's whole list | A log's key could then make an admin |
| Believe any peer | A gateway's key could shut every user out |
| Keep the highest serial ever heard | An operator could not put an older file back without restarting everything |

**A second fix, for a gateway that was down or cut off.** That is the usual way to miss a file. Such a gateway took the user's commands while it reached no log, and ran them once it did. On real processes, an INCR that was sent seconds after the removal succeeded.
A log now names its file's serial when it calls a gateway. If that is news, the gateway fetches the file before it reads anything else from that log. Before it sends a command, it fails those of a removed user that waited for a leader, and ends their connections.
That costs one short connection, and only a gateway that has missed a file. Refusing all logins while no log answers was rejected, since a restart of the last site's log would then give every client errors instead of a pause.
`TestAGatewayHearsOfARemovalBeforeAnythingElseFromALog` and `TestACommandThatWaitedForALeaderDoesNotOutliveItsUser` each fail without their half.

**What is open.** The user keeps all its rights at a process that missed the file, while no log in its reach has it, or the format is below 8. It also keeps them for the moment that an exchange takes: on an admin address, and at a gateway that stalled for under 2 s and so kept its connections, as an independent model showed.
A file that is edited by hand keeps its serial, and so counts only where it is copied.

**Why only a feature would close that.** Take two runs. In one the operator removes a user, and in the other it adds one. In both, the copy breaks off before its first byte, or is never made, at this process and at all that it reaches.
The process sees the same in both. So if it refuses the user in the first, it refuses a rightful user in the second, and since it cannot know whom, it must refuse all.
Refusing all after a broken copy breaks the promise that a partial file leaves the last one in force. Refusing all without a log shuts the operator out of `status` and `recover` just when every log is lost. Neither helps where the logs missed the file too.
It would take files that expire unless they are renewed, or a `user remove` that goes through the log and so fails when it cannot. Both are new features.

**Cost.** Each change of users takes two short connections from each log to each peer. Logins and commands cost the same.

**Tests.** `TestAProcessThatMissedTheFileRefusesARemovedUser` and `TestOnlyTheNewerFileOfALogShutsAUserOut`. The first used to ask one process alone, which cannot know of the removal. It now has a log beside it.
That change dropped the expected failure although its case was not fixed, as an independent model noticed. It is back unchanged, as `TestAProcessThatHearsFromNoLogRefusesARemovedUser`.
`TestAnAdminAddressRefusesARemovedUserWhileALogIsCalling` and `TestAGatewayThatStalledBrieflyRefusesARemovedUser` show the moment of an exchange, and are expected to fail too.
Asking after shorter stalls would only narrow that moment. To close it, a process would have to ask every log before every request.

Index: availability | a process that missed the file admitted a removed user
