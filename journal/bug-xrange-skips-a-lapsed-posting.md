# XRANGE passed over a lapsed posting without TRIMMED

Index: replies | a range that begins with a lapsed posting gets TRIMMED

**Who found it.** An independent model testing the feed.

**How it showed.** A reader paged from one past its last cursor, stopped between the two legs of a POST, and was away for longer than the retention. Its next XRANGE began behind the second leg, with no error.

**Cause.** An inclusive bound that was the cursor of the newest lapsed posting was moved past it, as being "no gap after it". But the range includes that posting, and one past a cursor is the next cursor if both have one millisecond.
The naive twin in the test had the same mistake.

**Fix.** That special case is gone. We then found its neighbour: if the missed posting had a later millisecond, the reader got FORKED, whose advice is to undo sound work. It now gets TRIMMED, as for any older cursor.

**Cost.** None.

**Tests.** `TestAReaderThatGoesOnFromOnePastItsCursorIsToldOfEachLapsedPosting`. The naive twin of `TestEveryBoundGivesWhatANaiveSearchGives` now expects TRIMMED in both cases.
