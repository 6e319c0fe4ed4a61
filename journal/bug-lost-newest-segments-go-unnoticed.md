# The loss of the archive's newest segments went unnoticed

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** With the last segment deleted, the repository verified, and a restore of the newest moment succeeded without those writes. The manual says that `verify` names each missing object.

**Cause.** A missing segment is noticed through its successor, and nothing recorded where the archive ends.

**Fix.** From format 8, a site writes `ends/SITE.json` after each segment. `verify` fails for a recorded end that no segment reaches, and a restore of the newest moment refuses and names the `--until` that gives up the rest.

| choice | reason |
|---|---|
| One record for each site | Two sites may archive at once, and the slower would set a shared record back |
| The record is written after the segment, and read before the listing | Otherwise a crash between the two, or an archiver at work, would look like a loss |
| A site makes an empty record before its first segment | Whatever deletes the newest files takes the record too. The record of the last segment's site must therefore exist |
| Ends up to the oldest snapshot are ignored | A site that archived long ago still has its record, and its segments have been pruned |

An object for each end, never replaced, would have needed a prune of its own, and the newest would be lost with the newest segments.

**Tests.** `TestTheLossOfTheNewestSegmentIsNoticed`. `TestAnArchiverThatStopsAtAnyStepLeavesNothingThatSeemsLost` and `TestSegmentsThatWerePrunedOrAreBeingWrittenDoNotSeemLost` look for false alarms.

**A changed rig.** The thin link of `TestTheArchiveAdvancesOnAThinLink` charged every upload for the entries that the archiver had last read. So this record of about 130 bytes counted as 2 MB, and the test failed. The rig no longer charges the record for entries. Its rates, times and demands are the same.

**Cost.** One more small upload for each segment, or 43,200 a day. A bucket with versioning keeps each until its noncurrent versions expire.

**What cannot be told.** A repository that goes back as a whole equals an earlier, sound one. So does one that loses the segment whose writer died before recording it, or all of a site's last segments together with that site's record.

Index: availability | the loss of the archive's newest segments went unnoticed
