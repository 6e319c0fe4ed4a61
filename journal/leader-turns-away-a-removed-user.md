# The leader turns away a removed user

**The problem.** A gateway went by its own file of users and by those that logs had shown it. So it had to guess when it might have missed one: after an outage, and after a stall of over a second.
A shorter stall got past that. We stopped a gateway, removed a user, waited until every log had the file, sent a command and let the gateway go on. Release 1.3.0 ran 6 of 24 such commands, a script that wrote among them. [Three earlier fixes](bug-removed-user-is-admitted.md) had each narrowed this window.

**The rule.** From format 9, each batch and each read names the serial of the list that its commands were checked against. A log that knows of a newer file ignores the request, and answers with that file. The gateway checks the users again, and sends the request again.
In the same experiment none of the 24 ran. Four other connections made 105,170 payments meanwhile, through those 24 changes, with no error and the right balance. The same held with two leaders killed on the way, and after a raise from format 8 under that load.

| question | options | choice |
|---|---|---|
| Where is a read checked? | In the round that confirms it, or in the read itself | In the read. A round is shared by all shards and goes to witnesses too, and local reads and reads behind a bookmark have none |
| How does the gateway get the file? | It fetches it, as after a hello, or the log sends it | The log sends it. A fetch needs a new connection, so an expired certificate or a flood would have turned a change of users into an outage |
| What becomes of the user's commands? | End its connections, or replace each command by a refusal | Replace them. A batch may have run already, and then the leader's record gives the true replies. Ending the connection could only have said UNKNOWN |
| Whose command is it? | The connection's present user, or the one that sent it | The one that sent it, since `AUTH` can change the user in the middle of a pipeline. That takes a pointer in each request |
| Where does the log check? | In the sequencer, or as the frame arrives | As it arrives. A batch that is ignored looks like one that was lost, which streams already survive. One that has run is ignored too, and gets its replies when it is sent again |

Only the chosen option of each row was built.

**The other paths.** A local read rests on a probe through the leader that is under a second old, and the log that serves it checks too. A blocked reader of the feed is woken by the gateway's own poll, which is turned away until the gateway has the file.
The session checks its user again before it answers from the cache of postings, and so does a retry before it takes its original's reply.

**Cost.** A batch or a read grows by about ten bytes, and a payment takes one comparison of two pointers. A request has one more pointer. We counted this, and did not time it. A change of users has each gateway that lacks the file send its unanswered batches once more.

**What could not be deleted.** The gateway no longer searches its connections for removed users, in any format. But in format 8 no log can turn it away. Without the question to the logs after a stall, a stall of 1 to 3 s, which its connections survive, would admit a user whom release 1.3.0 refuses.
So `gateway/stall.go` keeps that question for format 8 alone.

## What is a limit

Two tests are still expected to fail, now as limits. We checked the argument for each.

- `TestAProcessThatHearsFromNoLogRefusesARemovedUser`. The copy breaks off, and no log is in reach. A broken copy that was to add a user can have the same bytes, so the process could only refuse everybody. That would lock the operator out of `status` and `recover` when all logs are lost. Such a gateway can run no command, since it has no leader.
- `TestAnAdminAddressRefusesARemovedUserWhileALogIsCalling`. The log has the file, but has not got through. An admin address could ask the logs before each request. But it must go on when none answers, and in this test none does, so the process sees the same as if that log were dead. Asking would shorten the window and promise nothing.

So the promise is about the end of the removal: `deploy/push` now ends with `holdout cert status`, which succeeds only when every process has the file. It cannot tell a cluster that is down from one that has not been started, so the first push says `--not-started`.

**Tests.** `TestAGatewayThatStalledBrieflyRefusesARemovedUser` was an expected failure. The others are in `gateway/removal_linux_test.go` and `lognode/users_test.go`.

Index: from a command to its reply | each batch and read names its file of users, so a stalled gateway cannot run a removed user's command
