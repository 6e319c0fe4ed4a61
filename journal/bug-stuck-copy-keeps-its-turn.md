# A copy that was stuck near its end kept every other site waiting

**How it showed.** A source [supplies one returning site at a time](regrowth.md#who-goes-first). While reading that rule, we suspected that the exception for a site that is nearly done could last for ever. The rule's own model then showed two cases.
In both, three sites need 100 s each, and the first gets into trouble at its last partition.

| the first site | the second was whole after | cause |
|---|---|---|
| keeps its request open, but almost no data flows | 51 minutes | Its speed and the time that it still needed were averages over its whole turn, so its quick start excused the stall. |
| receives the partition, fails to keep it, and asks again | never, in three hours | It was fast, and had the least work left. |

So our guess was only half right: the exception does end by itself, and the endless case had another cause.

**Fix.** A source halves its measurements of a site whenever they span a minute. And a site to which it has sent the same partition three times goes behind all others.
The test now demands the second site within 500 s and 210 s. A site that is passed over loses nothing, and is served again when no other is waiting.

We did not choose a time limit for each turn. At the target size a copy takes over an hour, so the sites would alternate and finish together, which is what turns are there to prevent.

**Test.** Two cases of `TestSitesTakeTurnsSoThatOneFinishesSoon`. We have not shown either on real processes.

Index: availability | a site that was stuck at its last partition kept the others from being supplied
