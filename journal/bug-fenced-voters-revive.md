# An old disk revived voters that had been fenced

**How it showed.** Two of the last site's three witnesses fenced it. One then went back to a disk from before the recovery. The old voter led again, and the same money was paid on both sides.

**Cause.** A process heard of an era only from a log of that era. The restored witness voted even with the other witness, or its own gateway, in reach. And `recover` had promised more than one disk could keep.

**Fix.** A witness now asks every peer for its era as it starts, as a log does. A peer's word of a later era counts against a host that is a suspect, or that has not heard that peer agree with it since it started.
Such a host takes no part, and a log that has heard the word counts no suspect's vote. On a gateway's word alone the logs still elect a leader, but it serves no client. All ask again, so an abandoned recovery frees them. And [the verdict](bug-false-fence.md) no longer rests on one disk.

**Tests.** `TestAnOldDiskDoesNotReviveFencedVoters`; `TestARestartedLogStaysOutOfAnEraThatOthersHaveLeft`, `TestVotersThatHearOfARecoveryLateServeNobody` and `TestAStoreIsAskedForItsEraAtOnce`.

**Cost.** A log or a witness dials every process as it starts, and a silent one every 2 s. [A stolen key](bug-stolen-key-keeps-restarts-out.md) can keep out the hosts that restart. Old voters that restart after a recovery has begun, and reach those who know of it, need another recovery even if its founder is gone.
Until format 6 is active, a witness that was down while a recovery was abandoned, or a host on a new disk, heeds a gateway that was down too, until `holdout recover --abandon` is run again.
A start does not wait for the answers, but grants no vote for over a second anyway. After a cut heals, the answer can take 2 s.

## Where nobody who knows is in reach

That left the case itself, in which the restored witness reaches only the old voter and the witness that was never told.

**Cause.** The test for suspects asks that every earlier *quorum* be remembered by a second host. A fence need only deny a quorum. With two sites or more that is the same thing, since of any two sides exactly one is a quorum.
The last site needs both itself and its panel, so there two witnesses are a fence and no quorum.

**Fix.** A suspect counts only if the others are a quorum without it, or every host of the half answers, or every site does and no place has been retired. The rule is in the one test that votes, leases and reads all pass, and needs no format.
Take a fence of two or more hosts of the half, one of which goes back. The rest of it answer nothing, and there is no quorum without the fence, so the first two ways are shut. The third needs the founder to answer, so the old disk is the founder's.
Then all other hosts of the fence remember, and only the founder's own vote can revive.

The first form of the rule lacked the third way. In 12 of 3,000 random seeds one absent witness then stopped a cluster whose other hosts were all back. With it, those seeds pass unchanged.

**The order is passed on** *(format 6)*. A host that runs did not stop on the word of a peer that had once agreed with it, for fear of a stolen key. Now the admin signs the order, and the era's layouts carry it.
Whoever has it shows it to its peers, and to any caller of an earlier era. Those stop, and show it to all their own. Gateways get it only once the era has begun, so an abandoned recovery leaves none to replay. Without keys, nothing is checked.
At first a gateway showed it only to logs and callers. With real processes and keys, old voters then served on, though one of their entry points had a link to a gateway that knew.

**Tests.** The second half of `TestAnOldDiskDoesNotReviveFencedVoters`; the stories `old_disk_opens_no_fence*` and `last_site_restarts_while_a_witness_is_away`, with three mutants; the twin of the test for suspects, which now tries every fence;
and Spin's `era_and_an_old_disk`, which finds this very case with `NO_FEAR_OF_A_FENCE`. The model leaves out the third way, and neither it nor the simulator has the words of peers. For the order: `orders_test.go` in `transport`,
`TestVotersThatHearOfARecoveryLateServeNobody` and `TestAGatewayHasTheOrderOnlyOnceTheEraHasBegun`.

**Cost.** If the last site restarts, or a witness that it needs, while another seated witness is away, and so is some site, or a place has been retired, it waits: for that witness on any disk, or for `holdout vouch`. Before, two witnesses of three were enough.
That takes two failures that overlap, since a dead witness is unseated in 1.5 s, so promise 5 stands. A layout and the exchange of versions have one more field. After a recovery, a gateway or a store calls its peers as it starts, and a silent one every 2 s.

## What is left, and why nothing can close it

The old voters serve after a recovery only if one of these holds, and in format 6 only while no process that they reach has an order that they can check. `holdout recover` warns of the first three.

1. **The hosts that were never told are a quorum.** That needs no old disk. They see a cut, through which a quorum must serve.
2. **One host of the last site's half was told, and goes back.** The usual case is a last site with one witness, for which an empty disk does the same. Let that host restart instead, with no recovery, on the disk that it had when the copy was taken, while the others wait.
   Every host of the half answers in both runs, with the same disks and the same messages; all who differ are out of reach in the first, and may be dead in the second. In the second every voter and witness is there and intact, so it must resume unattended. So does the first.
3. **The last site was the founder, and goes back; one witness was told, and no other site; and all sites then answer.** That is a restart of the last site in which every host but one witness is there, and no one host may hold up all the others.
4. **Several disks go back,** and then the same argument holds for them together.

The only other way out is to refuse such a recovery. Release 1.1.0 only warned, since an operator asks for one just when the others cannot be reached. [The command now refuses](bug-recovery-without-a-fence.md).
`TestAnOldDiskOfTheOnlyWitnessLooksLikeARestart` shows why the voting rules cannot close the second case.

## The attempt to break it

An independent review read the first form of the rule, and found four cases in which somebody who knew was in reach, and the old voters served all the same. All four are closed now.

- A host that was cleared before the answer came was deaf to it for good.
- Stores at other places were asked only after 10 s, when that had long happened.
- A log believed neither one witness nor any gateway. Their keys could keep a restarted log from leading already, so that protected little.
- A leader that had heard the news still counted the vote of a restored witness that had not.

It also found that to leave the case itself open was a choice, and that the word was not passed on. Both have been built since: see the last section.

A second review found that this form could stop an intact cluster. A gateway that was down during `--abandon` came back fenced, and every log that had restarted meanwhile served nobody. Running the command again needs every site, so with one dead it refused.
Now, once every log has renounced the eras, the command tells the logs and the witnesses so. They keep that in the file `abandoned-era`, and heed no gateway's word of those eras; anybody else's still counts, as does a gateway's of a later one.
The tests are `TestAGatewayThatMissedAnAbandonmentStopsNobody` and `TestARecoveryIsAbandonedOnlyOnceEveryLogHasRenouncedIt`. It needs no format: a host of 1.0.0 heeds no such word anyway, and delays the command by 3 s.
With real processes, a cluster that lost power after such an abandonment came back by itself, beside the fenced gateway.
That review read the cases of two recoveries and of a restore, and found nothing. Two parts of the rule now have mutants, in `TestTheLogsTestMissesEachRuleOfALaterEra`.
That left two ways to stay out of service. If every fenced gateway died first, `--abandon` saw nothing to abandon, and the hosts that had heard one needed a restart. It now asks the hosts what they have heard: `TestARecoveryIsAbandonedThoughEveryGatewayThatItFencedHasDied`.
And a host that missed the abandonment heeded a gateway that had missed it too, until the command was run again, which needed every site. A log now passes the news on *(format 6)*: `TestHostsThatMissedAnAbandonmentLearnOfIt`.
In either format the command needs only one log that knows, and a later recovery never gets the number of an abandoned one: `TestAGatewayThatMissedAnAbandonmentIsFreedThoughASiteHasDied`.
An independent review found that this had made a new bug. A stolen gateway key could name the highest era. `--abandon` then recorded it for good, and no recovery could ever be numbered after it. An era that leaves no numbers is now not abandoned: `TestAFalseEraThatIsAbandonedDoesNotBarEveryRecovery`, which fails without that.
A second reader had the thief name the highest era that could still be abandoned. Every true recovery was then numbered above that limit, so none could be abandoned again, and an honest gateway was called stolen. An era just after one that the logs know is now always accepted: `TestTheHighestEraThatCanBeAbandonedLeavesLaterOnesAbandonable`, which fails without that.
A review of that fix found no harm in it, but [a sibling](bug-false-era-bars-abandoning.md): the thief names a still higher era to the recovery itself.

A third reader read the file `abandoned-era` and its use, and found no hole: only a gateway's word is ignored, only of eras that every log has renounced, and a file that cannot be read ignores nothing.

A later review attacked the record of abandoned eras, and found that **the next recovery could be numbered as one of them.** Once the gateways had gone back, nothing told `holdout recover` of the abandoned number. If that had come from a clock that was ahead, the new era was lower.
A founder that had run since then refused it, with the gateways fenced. One that had restarted took it, and old voters would have passed over the gateways' word of it. The number now comes after every process's record.
`TestARecoveryIsNumberedAfterOneThatWasAbandoned` fails without that.

### The rule for the last site's half, and the order

An independent review read both, and tried them in the simulator and with real processes. It found three holes, which are closed.

- **A founder that the old voters had retired.** Chi had retired the four dead sites, so "every site answers" was true of chi alone. Sea had never heard of that, and a recovery from it told nyc and den, with the verdict "are fenced".
  Nyc went back to a snapshot, and with real processes the same 100 were paid on both sides. The third way is now shut once any place has left for good: the story `old_disk_opens_no_fence_of_a_retired_site`, with a mutant.
  The layout does not say whether such a place was a site, so a retired entry point counts too. The cost is that such a cluster waits for the absent witness, or for `holdout vouch`, even when all its sites are back.
- **An order that only lives on in memory** (by reading). Once all who were in its era had gone, `holdout recover` knew nothing of it. If its clock had been ahead, each new era was lower, and was stopped by the hosts that passed the order on.
  And `--abandon` reported success, and freed nobody. Processes now name the order that they have seen, so the one outranks it and the other refuses: `TestAnOrderThatIsOnlyRememberedIsOutrankedAndNotAbandoned`.
- **An untrue remedy.** Hosts that have the order ignore each other, and status said "Mend the network". It now names the recovery: a case of `TestALastSiteThatRunsButHasLostSomethingIsToldWhatToDo`.

These held. In the simulator: an empty disk in the place of the old one, and a restart of all hosts at every size, with two or three witnesses, one of them dead for 3 or 15 s.
With real processes and no keys: old voters that had been vouched for stopped on an order at second hand, and a second recovery brought them back with the founder dead.
By reading: an order is no use in another cluster or a restored one, which has a new id; a replay in its own era or a later one is ignored; and no login signs a text that the other side chooses.
It accepted the proof of what is left. A recovery that is interrupted just after the founder has begun leaves the gateways without the order until the next layout, so they stop only the hosts that restart.

### Those three fixes, and format 5

A further independent review found no wrong answer, and one remedy that said too little.

- **The cost of a retirement is for good,** whether a site or an entry point left, and whether or not the layout still lists it. It arises only while a witness that has a seat is away.
  With real processes, a last site that had a retired one was back in a second after it and all entry points were killed. With den's witness away it waited, though all sites answered; status said "Start den/witness" and offered `holdout vouch chi`; and den's return ended it in a second.
  The stories are `last_site_restarts_after_a_retirement` and `after_a_retirement_the_last_site_names_the_absent_witness`. In the simulator, two to four voters with a retired site came back from a power cut, also without one witness.
- **The case itself held on a cluster that 1.0.0 had made,** still in format 5: the old voter took no write. With the code from before the rule, the same run paid twice. In that format `holdout recover` says "MAY NOT STAY FENCED" all the same, since the old voters may run 1.0.0.
- **The new remedy left out `--abandon`.** It also shows when the gateways of a recovery that never began have died, and it then named only a second recovery, which can lose writes. `TestTheRemedyForARecoveryThatMayNeverHaveBegunNamesAbandoning` fails without the fix.
- By reading, a false word of an order can block `--abandon` no more than a false word of an era could before, and the refusal names the process.

One more hole was found by reading alone. The third way also takes the last site to know of every site. After an earlier recovery it may not, if the lost voters had added one and no survivor had heard of that.
A second recovery from that site, and then an old disk, would be like the case of the retired founder. So the third way now holds only in the first era, at the same cost as after a retirement.
`TestAfterARecoveryNobodyKnowsThatAllSitesAnswer` fails without that, and so does the story `after_a_recovery_the_last_site_waits_for_an_absent_witness`, by a mutant. The scene itself has not been played, and the simulator cannot add a site behind a survivor's back.

Another review read that change: it can only make a last site wait. With real processes, one site was recovered with one and with two of the three witnesses dead, and served at once with no `holdout vouch`.

Index: the operator's commands | an old disk made fenced voters a quorum again
