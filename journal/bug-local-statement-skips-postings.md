# Bug: a statement that was paged through a pool skipped postings

**Status.** Fixed. `TestAStatementThatIsPagedThroughAPoolSkipsNoPosting` shows it.

## What happened

The documents advise a pool of connections in READONLY for showing statements. On the demo, we paid one account about a thousand times a second. We read five postings on one connection,
and the page BEFORE the last of them on a connection to another gateway. In 3 of 40 tries, 27 or 28 postings were missing between the two pages. With READWRITE none were.

## The cause

The second site had not yet reached the cursor. It gave the newest postings that it had, which were all before the cursor, but were not the next ones.
Each page was right for its own position, so no written promise was broken. But a client cannot notice such a gap by the cursors, since an account's postings have no consecutive numbers.

## The fix

If the answer's position lacks a posting before the cursor, the gateway drops that answer and makes an ordinary read.
Waiting at the site would be quicker, but a cursor names no index of the log, and may name a posting that will never exist. The case is rare, since it needs a cursor that is under a second old.

BEFORE with a plain time is unchanged. It names no posting, and sees what any local read sees.

Index: availability | a site that had not reached a cursor left a gap between two pages of a statement
