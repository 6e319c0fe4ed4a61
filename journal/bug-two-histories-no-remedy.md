# Where two histories met, status gave an untrue remedy

**How it showed.** In an independent review, a site and a witness came back on old disks behind a cut, and led. After the heal nothing was writable, rightly. But status said that service would resume when four sites returned, which all ran, and that all that was needed ran.

**Cause.** Status believed the log with the highest term, which was the false one, and took it for a site that had been dropped. No log told it of the other history.

**Fix.** A log's status lists its opponents: those who know of another committed entry than one that it has applied. If logs that run are on both sides, status names the sides, and the one with the later terms as the one to stop. If they disagree on that, it leaves the choice to the operator.

**Test.** `TestWhereTwoHistoriesMeetStatusNamesTheSideToStop`.

**Cost.** None. A gateway's error still gives only one log's view.

## The attempt to break it

An independent review read it, and ran nothing. The side with the later terms need not be the false one, since the true one leaps terms too after a power cut. Status says "most likely", has the operator make sure, and keeps the stopped side's folders, so that was left.

Index: old disks | where two histories met, status did not name the side to stop
