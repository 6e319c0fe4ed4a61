# A failed script brought an expired hold back

**How it showed.** A script got `SETTLED the hold is already expired`, and behind it LOOKUP said `held`, until the sweep.

**Cause.** CAPTURE and RELEASE expire a hold that is past its deadline. The script's failure undid that along with its own writes.

**Fix.** After the undoing, the holds that the script tried to settle are expired again if they are due. Expiring all declared holds beforehand would have charged a script for holds that it never touches.

**Tests.** `TestAnExpiryOutlastsTheScriptThatWasToldOfIt`.

**Cost.** Nothing.

## The attempt to break it

An independent review read how a failed script is undone, and found nothing. The case held again.
