# A slow disk costs the last but one site its vote

**Found by** an independent model that tried suspected bugs on the real programs.

**How it showed.** Two sites voted, and the follower's syncs took 300 ms. It was voted out within 2 s, though it kept up with the log. The leader's site was destroyed 25 s later, and nothing was served until a recovery was forced, in three runs of three.
That recovery lost no payment, since the follower had still taken the log. A load that it cannot follow was not tried, and should lose some. Release 1.3.0 kept both votes, with payments of up to 0.6 s, and went on by itself.

**Cause.** [The rules for slow parts](slow-parts.md) unseat a voter whose syncs take over `SlowestLog`, 250 ms, even if its copy is the only other one.

**Fix.** A slow disk costs its site the vote only while two other sites vote. Otherwise it is *needed*, and what payments wait decides. It goes if two of its syncs take over 1.6 s, if a write has waited that long, or if the gateways complain for 2.5 s. A slow site without a vote is taken back on the same terms. No rule of safety has changed.

**Keeping the vote was the smaller part.** A model ran each step on real programs, with pipelined payments and two sites.

| step | syncs; writes a second | what happened |
|---|---|---|
| Only keep the vote, and add two syncs to the floor that the gateways are told | 500 ms; 10,000 | Writes fell 15 s behind. The sequencer took an entry that was not yet released for one that the stores had not applied, and stopped. The complaints came in bursts over 0.5 s apart, so they never counted as lasting |
| The sequencer allows for the syncs, and a wait for the disk is no break in the complaints | the same | It carried the load, with a p99 of 1.1 to 1.5 s. But the windows had shrunk in the 1.2 s before the verdict, so writes first waited 2.7 s, and the site was dropped once |
| The floor goes by the worst reading, and so rises at once | the same | 1.6 s in one run and 2.5 s in another, and it was dropped in both |
| | 300 ms; 20,000 | Dropped twice. The windows took the spread between one sync and two for a queue |
| The window for payments puts its horizon at the floor | 300 ms; 20,000 | **Kept. The p99 was 0.68 s, and the slowest write took 1.3 s** |

**The allowance can hide a cap.** A disk that is out of bytes takes longer as the windows widen, which raises the allowance again. In the simulation writes then waited 3.6 s. So a gateway also complains whenever it holds a paying connection back. With a drop after 1.2 s of that, the disk of 300 ms went while the windows were still widening. Complaining only of waits over 1.2 s let writes wait 2.4 to 2.7 s, since a client whose socket is full waits unseen.

**A slow leader of two stays.** We first moved the lead, as before. The successor waits for the same disk, and the move took the slowest write from under 2 s to 2.3 s.

**Cost.** With a slow second copy, a payment takes two or three of its syncs, where it took none. Syncs of 500 ms are at the limit: under load, payments can miss their 2 s for a moment, and the site is dropped and taken back.
A client that pipelines payments as fast as it can may look like a cap, and cost the slow site its vote. "Can lose" still counts on no log that takes over 200 ms.

**Tests.** `TestTheLastButOneSiteKeepsItsVoteWithASlowDisk`, the story `slow_second_copy_is_kept_until_there_is_a_third`, and `TestTheLastTwoKeepTheirVotesWhilePaymentsMeetTheirDeadline`, which all fail without the fix.
Two older tests demanded that a disk of 500 ms be voted out of the last two. They now demand that of one of 1.1 s, with the same limits.

Index: availability | a follower whose syncs took over 250 ms was voted out, even as the only other copy
