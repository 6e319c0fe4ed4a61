# "Can lose" was too high beside a lossy or thin link

**How it showed.** Lasting seed 68 of the whole-system simulation failed about one run in twenty. One of two sites reached the only entry point over a link
that carried 3 KB/s and lost a fifth of its packets. Status said that a site could be lost. The other one died, and no write was served for 11 to 15 s.

**Cause.** `placement.Downfall` counted on a link with up to 16% of its probes lost, and the estimate wavers around that. It did not look at the way back from a witness.
And it took an entry point for served however little its link carried.

**Fix.** A leader may make do with a link that works in part, but a promise may not. `Downfall` counts on no link that has lately lost over 3% of its probes,
nor on one that is known to carry under 1 Mbit/s either way, or less than the entry point's requests. Seats and the lead are chosen as before.

In lasting seed 820194 a link of 20 KB/s carried a log of 11 KB/s, so it was never tried, and a burst then cost its voter. Above 1 Mbit/s a burst [no longer does](bug-flood-costs-copies.md).
Below it, a link is now tried even while it is in use, and passes only with four times the need.

**What was not enough.** The first fix counted on a slow link that was known to carry a witness's answers, or three times the log. Seeds 820194 and 9016878 still failed with it.

**Tests.** Four rows of `TestDownfall`, and two in which one lost probe, or a limit with room, changes nothing; `TestATrickleWithLittleRoomForBurstsIsFoundOut`; and `TestSeedsThatOncePromisedTooMuch`. Seed 68 is as it was, and failed in none of 240 runs.

**Still open.** One of 600 fresh lasting schedules, seed 1405, found the status too high, and then passed ten replays. A link that lost 5% of its packets passed for sound when the word was given,
and 22 s later cost a voter. The estimate of loss forgets a stall within about 15 s.
The second fix below covers that seed. A third counts one stall of 0.6 to 2 s for as many resends as are remembered, which is 40 s, and believes it of a link to a witness if another site sees no loss there.
`TestALinkThatStallsNowAndThenNeverLooksSteady` shows both. What is left is some [links that are all late alike](#links-that-all-stall-together), and a link that has shown nothing yet, which no status can foresee.

**Cost.** After a link has stalled for half a second or more, "can lose" may be too low for up to 40 s, and `safe-to-stop` waits as long.

## A link that showed no limit passed for sound

**How it showed.** Lasting seed 2590133 failed with 9 or 40 more bytes in each Hello, and passed with 0 or 20.

**Cause.** On its link of 1 KB/s the Control lane had a queue of seconds. Padding then overtook its announcement, which the meter took for a sound link, and so forgot the limit.
More generally, "no known limit" counted as "carries anything", and an idle cluster tried no link at all.

**Fix.** A link is *proven* only by what it was seen to carry in the last 10 s, with a prompt answer: four times the need, or 1 Mbit/s. Every link of a log is tried for at least 2 KB/s.
A site tells of an unproven link as if it lost 4% of its probes, which 1.0.0 reads too, and which costs no seat. `Downfall` counts on such a link for nothing, not even to serve a gateway.
That alone broke seed 831441: status expected the leader to act on a limit, which then lapsed. So a limit under 1 Mbit/s stands while the Control lane is slow, and `Downfall` also plays a leader that misses it.
The first seed passed 16 of 16 runs with 0, 9, 20 and 40 more bytes. Seeds 505, 949, 1168 and 3873 had failed beside a thin link to an entry point, and now pass too. The tests are `TestALinkTooThinForItsControlLaneIsNeverProven`, `TestAPlaceIsUnprovenUntilOneOfItsLinksIsProven` and two rows of `TestDownfall`.

**Cost.** 2 KB of padding every 3 s on each idle link. A witness whose gateway has not been heard at all is still judged by its probes alone.

## An entry point without a gateway

**Cause.** Only gateways answered a trial of a link. If an entry point's last gateway died while its link was unproven, nothing could prove it, and "can lose" stayed too low. If it was proven, it stayed so whatever became of it.

**Fix** *(format 7)*. A log that hears no gateway at an entry point tries the link to its witness. That can prove a link, or after 5 s put it in doubt, and sets no limit.
We first left this fix of commit cd3299e out, and took its test, `TestCanLoseIsNotTooLow`, which then failed with both seeds.

**Not taken from that commit.** It also held lateness on all of a site's links against those links, unless the site's own ticks had been late. That made `TestLinksThatAllStallNowAndThenNeverLookSteady` pass,
but one stall of 1 s on all links then kept "can lose" at 0 for 42 s instead of 10. The figure is already too low on a busy machine, for a reason that is not yet known.

## Links that all stall together

**Cause.** A site excused lateness on most of its links as that of a busy machine. That excuse is older than the rule which tells a pause from a stall, and it overruled even a stall during which both ends were known to have run.

**Fix.** Such a stall counts for 40 s, whatever the other links do. Unlike commit cd3299e, this leaves the excuse for short resends, which a busy machine causes all the time. `TestLinksThatAllStallNowAndThenNeverLookSteady` demands what it did, and passes.

**Cost.** With real processes, one stall of 0.9 s on all links kept "can lose" at 0 for 42 s, where it was 8 s. We had turned that cost down before. We now take it, since one link's stall already costs as long, and the figure must err on the low side.
In a demo, a pause of the link simulator is such a stall. But on three cores that were kept full, all 150 readings of a healthy demo, a second apart, were right.

**Still open.** Resends that never add up to 0.6 s are still excused on most links at once. So are stalls on all links to one witness, which does not tell of its own pauses: see `TestLinksToAWitnessThatAllStallNowAndThenNeverLookSteady`.

## The attempt to break it

An independent review replayed seed 1405. It failed 1 of 24 times, and in 8 of them status counted on the lossy link, which had been so for 30 s.
A longer memory alone has too little to remember: one resend takes 200 ms, and a probe counts as lost only after 300. It would also hold each short restart against a link for a minute. So it was not built.

**Second fix.** A site now counts the answers that come as late as a resend, and forgets one every 8 s. If a link has three while most of its others have none, it tells of 3% loss there.
Status counts on no link of which both ends say so. So a host that pauses, or a busy machine, is not taken for a link. No message changes, and seats go by far higher figures.
Seed 1405 then counted on the link in 0 of 32 runs. The tests are `TestALinkThatKeepsResendingIsToldFromAHostThatPauses` and two rows of `TestDownfall`. "Can lose" may now stay too low for 40 s after such a link is mended.

Waiting longer for a voter behind such a link was tried too, and was no help: two sites with 5% loss between them proposed 25 drops in 48 minutes without it, and 27 with it.

A second review read the second fix. It can only lower "can lose": the graph heeds it only where it is wary, and the loss that it tells of is that of one lost probe.

A third review looked for a "can lose" that stays too low. With real processes it was right on an idle cluster, 14 s after each of four losses, and within 9 s of the sites' return. In a roll from 1.0.0 it was back within 5 s of each of seven restarts.
By reading, one case lasts: an entry point whose only gateway dies while its link is unproven is not counted on until a gateway is back there.

A fourth review **found that the third fix took pauses for links.** Two sites that had each paused once both told of loss between them. With real processes and two pauses of 0.9 s, "can lose" was 2 for 37 s; before that fix it was 4 again after 6 s.
A stall now counts for 40 s only if both ends ran meanwhile. A site knows of its own pause, sees another's as a gap in the times of its probes, and takes a witness to have paused unless another site saw no loss there. It was then 4 again after 8 s.
The test is `TestAStallIsHeldAgainstALinkOnlyIfBothEndsRan`. The cost is that a link's stall within a second of a pause counts as one resend.
After the start, after each of four kills and after a restart, "can lose" was right as soon as before links had to be proven, within half a second either way.
On a machine so busy that probes come 300 ms late, it is too low with and without these fixes, since those probes count as lost. `TestStatus` failed once on such a machine.

A fifth review only read that fix. It bears on no answer. Lost probes leave the same gap as a pause, so a stall that also loses 0.6 s of them counts as one resend, beside that loss.

**Not a bug: the first half second.** "Can lose" counts a dead site until the leader notices its silence. Until then nothing tells it from a live site whose answer is on its way, so the delay could be shortened but never removed. The promise of release 1.2.0 already excepts that half second.

Index: availability | "can lose" counted on a link that lost packets, or carried only some requests
