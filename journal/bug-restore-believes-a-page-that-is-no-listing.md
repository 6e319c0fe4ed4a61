# A proxy's page made a restore leave out the log

**Who found it.** An independent model testing the operator's tools.

**How it showed.** A proxy answered one listing of `log/` with an HTML page and status 200. `holdout init --restore` settled for the snapshot, left out 20 archived payments, and exited 0.

**Cause and fix.** They are those of [the same fault in prune](bug-prune-believes-a-page-that-is-no-listing.md). We also found that a restore did not repeat this listing during an outage, as it does its other requests. It now goes on from the last segment that it has seen.

**What remains.** A well-formed listing from the object store that leaves out the newest segments cannot be told from an archive that ends there. The restore prints the moment that it reaches.

**Test.** `TestAnAnswerThatIsNotS3sOrMayPassIsAnOutage`.

**Cost.** None beyond that of the other fix.

Index: backups | one page from a proxy made a restore leave out the archived log
