# A time is restored only where the clocks ran through it

Index: backups | a time in an outage is refused with its position, because an outage looks like a leap of the clocks

## The problem

A restore to a time within a pause of the log gave the last commit before the pause. That is right if the cluster was down. It is wrong if the clocks had been behind and were corrected during a restart: [one such restore had 241 payments where 85 were due](bug-wrong-clocks-mislead-a-restore.md), and exited 0. The code tried to tell the two apart by whether the stamps later fell back into the pause. It cannot, since only the time of day measures a restart.

## The rule

A time is accepted only if the archive passes it once, between two commits at most 2 s apart. Otherwise the error lists the positions to choose from, and the operator, who knows whether there was an outage, gives one. A leap that the log's own time ran through is still no rival to a place where the clocks showed the time. `setBack`, `revisited`, `moveTo` and `clockSlack` are gone.

An idle log commits every 25 ms, and a frozen one every second, so a healthy cluster has no such pause. A slow failover can leave one.

`TestNoClocksGiveAMomentThatTheyDidNotShow` sets the clocks and restarts the cluster at random, and asks for the true time of every commit. With `-clocks 150` that is 6,300 commits:

| code | right | refused | another moment, at which wrong clocks showed that time | a moment that never showed it |
|---|---|---|---|---|
| before | 2,750 | 2,698 | 38 | 814 |
| now | 2,691 | 3,605 | 4 | 0 |

One history in ten has right clocks throughout, and there no time is refused.

| other way | why not |
|---|---|
| Also doubt a leap that undoes an earlier fall, as the earlier entry proposed | It is one more guess. Clocks that were behind from before the oldest snapshot leave no fall |
| Go by the postings' time, which never falls | Clocks that are briefly 40 days ahead stop it for 40 days |
| Pass over every leap that the log's own time ran through, as the prototype did | A healthy cluster's time of day steps a little, as when the leader changes. A time in such a step would be refused. So a leap counts only beyond the same 2 s, and `TestEveryTimeOfAnIdleClusterIsRestored` holds that |

## What cannot be fixed

Right clocks and then slow ones leave the same archive as fast clocks and then right ones. A given time means a different position in each, so no rule is right for both. Two cases follow, which are now limits of the fault model.

- If only wrong clocks showed a time, the restore gives the moment at which they did: `TestATimeThatOnlyWrongClocksShowedIsRefused`.
- A right time is refused if it also lies in a pause elsewhere, or before the oldest snapshot's stamp: `TestARightTimeHasNoRivalThatTheClocksNeverShowed`. Accepting it would give a wrong moment for the twin history.

## A story of the check was wrong

The first run of `backup-continuous` after this change failed: the restore to a time had 8,736 postings, where the story wanted 8,741. We suspected the new rule, but it can only turn an answer into a refusal. For 150 times under load, it gave the same cursors as release 1.3.0.

The story wanted every posting that was stamped up to that time. But a commit has the time at which it ended, and is restored whole or not at all, as the manual says. In an archive that release 1.3.0 wrote under load, 1,273 of 13,584 commits had a posting from before their own millisecond. The failed run's archive was not kept, so we did not see that its five postings were of such a commit.

The story now lets the last postings be missing only if a restore to each one's cursor shows that their commit ended later. It still fails for a binary that restores 50 ms early.
