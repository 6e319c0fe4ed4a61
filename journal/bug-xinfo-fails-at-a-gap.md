# XINFO STREAM fails while the feed ends in a gap

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** It gets FORKED, although its caller gave no cursor.

**Cause.** The reply includes the last posting, which a recovery has given up, and `summaryReader` passes that refusal on.

**What a fix would take.** It could give nil for that posting.

**Test.** `TestXINFODescribesAFeedThatEndsInAGap` is expected to fail.
