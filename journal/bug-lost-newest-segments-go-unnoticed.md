# The loss of the archive's newest segments goes unnoticed

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** With the last segment deleted, the repository verifies, and a restore of the newest moment succeeds without those writes. The manual says that `verify` names each missing object.

**Cause.** A missing segment is noticed through its successor, and nothing records where the archive ends.

**What a fix would take.** An object that names the end would catch the loss of segments alone, for one more upload each. If it were rolled back too, the repository would equal an earlier, sound one, and only a record elsewhere could tell.

**Test.** `TestTheLossOfTheNewestSegmentIsNoticed` is expected to fail.
