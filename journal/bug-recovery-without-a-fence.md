# `holdout recover` went ahead without a fence

**How it showed.** The last site had one witness, and went down. The operator recovered at another site, and alice paid bob all of her 100. That site went down too, the witness's machine was restored from a snapshot, and the old site started again. Alice then paid the same 100 to carol.

**Cause.** The fence rested on one disk. To the old site, its witness's return on an old disk is just a restart, so [no voting rule can help](bug-fenced-voters-revive.md). The command knew that, printed "MAY NOT STAY FENCED", and went ahead.

## The options

| option | verdict |
|---|---|
| Have the last site wait for `holdout vouch` whenever it and its only witness have both restarted | Every power cut at such a site would need an operator. |
| Refuse unless the voters are fenced | When three of five sites burn down they can never be fenced, and that is what the command is for. |
| Refuse unless they are fenced, or the operator names each as destroyed | Chosen. Nothing can check the names, but the operator has to state a fact about each machine. |
| Count the voters as fenced if every gateway shuns them | A quorum can add a gateway, and one gateway's old disk would undo that fence as well. |

## Which places must be named

- If the voters are no quorum now, and only an old disk could make them one: those of their sites that do not answer.
- If they may be a quorum now: every site that does not answer. The last voters alone would not be enough, since they can have taken back any site with no survivor hearing of it.
- If an old voter answers, and its own old disk would undo the fence: also the seated witnesses that do not answer.

A last site that goes on from its own stores needs no names while its witnesses answer and have not restarted. If that site and its witnesses all go back to snapshots, the recovery is undone, as any write would be.

## Scripts

The documents of release 1.1.0 let a script pipe in the phrase and nothing else. At first we spared such scripts: the command only warned if its input was no terminal and two other logs or witnesses answered.
That left the bug open. Old voters that ran out of reach of those hosts went on taking writes.

| option | verdict |
|---|---|
| Go ahead if every old voter's machine refuses the connection, which shows that the process is not running | It shows nothing about the next minute. A service manager can start the voters again, and a cut can keep the news from them. |
| Add to that a rule for restarted voters: serve only after hearing from every place | To them, a recovery behind a cut looks exactly like a power cut in which the other places died. The rule would make that ordinary case wait for an operator. |
| Add to it a fence at the gateways | The command does fence every gateway that answers. One that is down with the voters cannot be told, and that is the usual case when a region is lost. |
| One rule, whoever types the phrase | Chosen. An old script now stops with a message that gives the flag to add, and nothing has been changed. The changelog lists this among the steps before an upgrade. |

## The demo

A refused connection is enough where something else controls how the process starts again. `holdout demo` starts its processes only with the newest cluster file, and a voter that starts with that file shuns the old era.
So in a demo the command counts a place as named if its log or witness refuses the connection, and it prints the flag that a real cluster would need. A voter that is paused is silent, and must be named as anywhere else.
Someone who starts a demo's voter by hand, with a copy of the old cluster file, defeats this. Several fault tests do just that, to play an operator who has wrongly called a site destroyed.

**Tests.** `TestARecoveryIsRefusedUnlessTheVotersAreFencedOrDestroyed`, `TestAnOldDiskOfTheOnlyHostThatKnewOfARecovery`, `TestVotersThatAreOnlyStoppedMustBeNamedToo` and `TestOnlyARefusedConnectionShowsThatAVoterIsStopped`.
The story `recovery-behind` of the independent check sees the refusal beside paused voters.

Index: the operator's commands | `recover` only warned of voters that it could not fence, and both sides paid
