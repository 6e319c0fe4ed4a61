# A failed script brought an expired hold back

**How it showed.** A script got `SETTLED the hold is already expired`, and behind it LOOKUP said `held`, until the sweep.

**Cause.** CAPTURE and RELEASE expire a hold that is past its deadline. The script's failure undid that along with its own writes.

**Fix.** After the undoing, the holds that the script tried to settle are expired again if they are due. Expiring all declared holds beforehand would have charged a script for holds that it never touches.

**Tests.** `TestAnExpiryOutlastsTheScriptThatWasToldOfIt`.

**Cost.** Nothing.

## The attempt to break it

An independent review read how a failed script is undone, and found nothing. The case held again.

## Since holds have a margin

The case on real processes polled until 200 ms after a hold's deadline. A hold is now [released 250 to 300 ms late](bug-stale-answers-bear-out-a-slow-clock.md#the-margin-for-holds) on purpose, so that case no longer saw an expiry. It holds when it polls until 700 ms after the deadline.

Index: commands and scripts | a script's failure undid the expiry that it had reported
