# The last site's stores can supply different sites first

**Fixed in format 9.**

**Who found it, and how it showed.** Our own `bench/peak`, in two of [three runs](bug-return-at-the-peak.md#a-fifth-attempt-sketches-that-were-too-small).
In one of them a store of dal had its copy after 51 s, and a store of ash after 56 s. But no site was whole until 109 s, where the run without this fault took 51 s. The cluster has one copy for that long.

**Cause.** [Each source applies one rule by itself](regrowth.md#who-goes-first), to the requests that it gets. It keeps to a site that is an eighth ahead, and passes over one that was slow in a trial of 3 s.
So one store that asks late, or is slow just then, makes its source choose another site for good. We do not know which of the two happened in those runs.

**The fix.** While several sites are asking, each source asks the other stores of its site twice a second what they know of them: the work left, and whether the site is supplied elsewhere, failing or slow.
It applies the old rule to the sum. Two sources can still differ for a moment at a threshold, but both sites then lose work at the same rate, and the next sum decides for one.

| option | why not |
|---|---|
| Wider thresholds | It would only be rarer, and would give up copies that are well on their way. |
| Only the order of the names | It needs no message. But a site that returns late would take the turn from one that is nearly done, which at the target leaves one copy for two more hours. Any exception for that has a threshold again. |
| All follow the site's first store | That store knows only its own partitions, and stops hearing of a site once it has supplied it. It may also be the one that is down. |
| The log decides, from the stores' reports | Only a source knows that a link is thin, or that it has sent the same partition three times. |

**What remains.** A store that never asks looks like one that needs nothing. So a site with a dead store can be served first at the other sources, although it cannot become whole. That costs up to one copy's time, as it could before.
While format 8 is active, each source still chooses alone.

**Tests.** `TestTheStoresOfTheLastSiteAllSupplyTheSameSiteFirst` has five ways for two sources to see different things. Without the sum, no site is whole for 171 to 200 s in any of them, where a copy takes 100 s.
`TestTheStoresOfTheLastSiteAgreeOnWhomTheySupply` has real stores. Without the sum, the first store supplied the wrong site for four fifths of the time.

Index: replies | two stores that each apply one rule, and come to different answers
