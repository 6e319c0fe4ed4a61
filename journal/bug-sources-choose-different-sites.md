# The last site's stores can supply different sites first

**Open.**

**Who found it, and how it showed.** Our own `bench/peak`, in two of [three runs](bug-return-at-the-peak.md#a-fifth-attempt-sketches-that-were-too-small).
In one of them a store of dal had its copy after 51 s, and a store of ash after 56 s. But no site was whole until 109 s, where the run without this fault took 51 s. The cluster has one copy for that long.

**Cause.** [Each source applies one rule by itself](regrowth.md#who-goes-first), to the requests that it gets. It keeps to a site that is an eighth ahead, and passes over one that was slow in a trial of 3 s.
So one store that asks late, or is slow just then, makes its source choose another site for good. We do not know which of the two happened in those runs.

**No fix was built.** Wider thresholds would only make it rarer, and would give up copies that are well on their way. The sources must agree, for instance by all following the choice of their site's first store. That needs a new message.

**Test.** `TestTheStoresOfTheLastSiteAllSupplyTheSameSiteFirst` shows the late store, and is expected to fail.

Index: replies | two stores that each apply one rule, and come to different answers
