# A dead site was said to be slow

**How it showed.** `TestHistoryOutlivesThoseWhoMadeIt` failed once on a busy machine. The history said of a killed site "1.7 s behind, and too slow to catch up".

**Cause,** by reading. A site whose link has lost probes may be silent for longer, and its lag then drops it first.

**Fix.** A site that is dropped for that lag, and is out of touch, is said to be silent. Only the words change. `TestADeadSiteIsNotSaidToBeSlow` fails without it.

## The attempt to break it

An independent review read it. Both branches drop the site, so no decision changes.

Index: availability | the history called a dead site too slow
