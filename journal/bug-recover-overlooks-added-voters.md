# `holdout recover` went ahead beside a quorum of added sites

**Who found it.** An independent model testing the voting rules.

**How it showed.** While chi was down, atl and mia were added, and voted with ash. Then ash was destroyed, and the new sites were cut off. The operator recovered from chi with the file from before `holdout site add`. The command asked only for ash to be named as destroyed, and the same 100 were paid on both sides.

**Cause.** A witness had told the command of all three voters, and it rightly found that they could not be fenced. But it then drew the places to name from the layout of the surviving logs, which had neither new site.

**Fix.** `findMembers` is now the one place that says who belongs to the cluster. It takes the layout of every process that answers, and asks all whom those name.

- The places to name are the last voters, and the sites of every such layout.
- An added site that answers takes part like any other, and can be the founder. Before, its writes were given up unseen.
- An added witness counts for the last voters and for the loss. An added gateway that hears a leader stops the recovery.
- A witness can hear of a voter before its layout. That voter is named by its number, as `host-6`.

| option | verdict |
|---|---|
| Refuse whenever a survivor has a newer layout than the logs | The current file may have burned with the voters, and nothing could then be recovered. |
| Recover into the newest layout of any survivor | Its partitions need not be where the founder has them. And a gateway's key could then dictate the cluster's layout. |
| Use those layouts only to ask, and to demand names | Chosen. Only a log's layout is gone on from. |

**Cost.** Each newer layout that names a silent process adds up to 3 s to the survey.

**Tests.** `TestVotersThatTheClusterFileDoesNotListMustBeNamed`, `TestALogThatOnlyAGatewayKnowsOfIsFound` and `TestAnEntryPointThatNoLogKnowsOfIsAskedToo`.

Index: the operator's commands | with an old cluster file, `recover` went ahead beside a quorum of added sites, and both sides paid
