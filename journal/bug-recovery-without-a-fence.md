# `holdout recover` went ahead without a fence

Fixed for an operator at a terminal, and for any recovery that fewer than two other hosts hear of. **It is open for other scripts that give no `--destroyed`.**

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

## What is open

The documents of release 1.1.0 let a script pipe in the phrase and nothing else, also after the loss of a majority. The full rule would stop such a script at the moment of a disaster.
So the command still only warns if there is no `--destroyed`, its input is no terminal, and at least two logs or witnesses answer besides the chosen log. The news of the recovery then outlasts the chosen site and any one more disk, which rules out the case above.
It does not stop old voters that run out of reach of all those hosts. To close that, delete `excusesOldScript` in [destroyed.go](../internal/operator/maintenance/destroyed.go), once scripts have had a release in which to add the flag.

**Tests.** `TestARecoveryIsRefusedUnlessTheVotersAreFencedOrDestroyed` and `TestAnOldDiskOfTheOnlyHostThatKnewOfARecovery`. `TestAScriptMustNameTheVotersThatCannotBeFenced` is the expected failure.
