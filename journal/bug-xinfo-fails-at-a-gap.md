# XINFO STREAM failed while the feed ended in a gap

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** It got FORKED, although its caller gave no cursor.

**Cause.** The reply includes the last posting, which a recovery had given up, and `summaryReader` passed that refusal on.

**Fix.** `last-entry` is nil then, as for an empty stream. The last posting before the gap would have hidden that later ones were made.

**Test.** `TestXINFODescribesAFeedThatEndsInAGap`.

**Cost.** None.

Index: availability | XINFO STREAM failed while the feed ended in a gap
