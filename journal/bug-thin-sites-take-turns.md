# Two sites on thin links passed the lead back and forth

**How it showed.** `site_on_thin_links_never_keeps_the_lead` failed when heartbeats grew by a few bytes: for 6 of 30 paddings that were tried, and unpadded on links of 0.05 Mbit/s.
The two badly placed sites led in turn for 10 s, and then dropped the sound one.

**Cause.** A leader resigns if a better site cannot catch up with it. But the other thin site then had the longer log, and won. Each took new writes, and resigned before one had reached the sound site.

**Fix.** A site that has the lead back within the lag bound of such a resignation takes no writes while it awaits its rival, and does not resign before that wait is over.

**Attempts that failed.** To resign only if the rival could win the election made it worse: the new writes still kept the rival behind, and most tellings failed.

**Tests.** The story `two_sites_on_thin_links_do_not_take_turns`, and its mutant. The first story then passed with each of 61 paddings, and its first 15 s on 51 links from 0.05 to 0.15 Mbit/s.

**Cost.** Writes are refused for about 2 s more, in a cluster whose writes were already stalling.

## The attempt to break it

An independent review only read it. The refusal of writes ends a lag bound after the resignation at the latest, and the new rule touches no vote, lease or release.

Index: availability | two sites on thin links passed the lead back and forth, and dropped the sound one
