# An old disk revived voters that had been fenced

**How it showed.** Two of the last site's three witnesses fenced it. One then went back to a disk from before the recovery. The old voter led again, and the same money was paid on both sides.

**Cause.** A process heard of an era only from a log of that era. The restored witness voted even with the other witness, or its own gateway, in reach. And `recover` had promised more than one disk could keep.

**Fix.** A witness now asks every peer for its era as it starts, as a log does. A peer's word of a later era counts against a host that is a suspect, or that has not heard that peer agree with it since it started.
Such a host takes no part, and a log that has heard the word counts no suspect's vote. On a gateway's word alone the logs still elect a leader, but it serves no client. All ask again, so an abandoned recovery frees them. And [the verdict](bug-false-fence.md) no longer rests on one disk.

**Tests.** `TestAnOldDiskDoesNotReviveFencedVoters`, whose second half is expected to fail; `TestARestartedLogStaysOutOfAnEraThatOthersHaveLeft`, `TestVotersThatHearOfARecoveryLateServeNobody` and `TestAStoreIsAskedForItsEraAtOnce`.

**Cost.** A log or a witness dials every process as it starts, and a silent one every 2 s. [A stolen key](bug-stolen-key-keeps-restarts-out.md) can keep out the hosts that restart. Old voters that restart after a recovery has begun, and reach those who know of it, need another recovery even if its founder is gone.
If every gateway that an unfinished recovery had fenced dies before it is abandoned, the hosts that heard one must be restarted. Status names it.
A witness that was down while it was abandoned, or a host on a new disk, still heeds a gateway that was down too, until `holdout recover --abandon` is run again.
A start does not wait for the answers, but grants no vote for over a second anyway. After a cut heals, the answer can take 2 s.

**Still open, and why.** In the case itself, the restored witness reaches nobody who knows. Compare a run with no recovery, in which the site and two witnesses lose power, and the third witness stays away. Every disk and every message is the same in both.
The second must resume by itself, so the first does. We weighed making each restarted witness dispensable in the quorum. That stops the second run too, and still leaves a majority of sites that restart. Switching the old voters off, or giving each machine the new cluster file, closes it.

## The attempt to break it

An independent review read the first form of the rule, and found four cases in which somebody who knew was in reach, and the old voters served all the same. All four are closed now.

- A host that was cleared before the answer came was deaf to it for good.
- Stores at other places were asked only after 10 s, when that had long happened.
- A log believed neither one witness nor any gateway. Their keys could keep a restarted log from leading already, so that protected little.
- A leader that had heard the news still counted the vote of a restored witness that had not.

The argument for the rest holds, given that the second run must resume by itself: that is a choice, since asking an operator there would close the last site's case. No choice closes that of old voters who are a quorum among themselves, which needs no old disk.
The word is not passed on: a leader that reaches nobody who knows is not stopped by a running witness or gateway that does.

A second review found that this form could stop an intact cluster. A gateway that was down during `--abandon` came back fenced, and every log that had restarted meanwhile served nobody. Running the command again needs every site, so with one dead it refused.
Now, once every log has renounced the eras, the command tells the logs and the witnesses so. They keep that in the file `abandoned-era`, and heed no gateway's word of those eras; anybody else's still counts, as does a gateway's of a later one.
The tests are `TestAGatewayThatMissedAnAbandonmentStopsNobody` and `TestARecoveryIsAbandonedOnlyOnceEveryLogHasRenouncedIt`. It needs no format: a host of 1.0.0 heeds no such word anyway, and delays the command by 3 s.
With real processes, a cluster that lost power after such an abandonment came back by itself, beside the fenced gateway.
That review read the cases of two recoveries and of a restore, and found nothing. Two parts of the rule now have mutants, in `TestTheLogsTestMissesEachRuleOfALaterEra`; it has no simulator or Spin.
A third reader read the file `abandoned-era` and its use, and found no hole: only a gateway's word is ignored, only of eras that every log has renounced, and a file that cannot be read ignores nothing.
