# An import took a time in seconds for one in 1970

**Found by** an independent model testing imports, before they were released.

**How it showed.** A file gave its holds' deadlines in Unix seconds. The import passed, and `resume-expiry` released every hold at once. `RESEND AT` likewise dated a history in January 1970.

**Cause.** Both parsed their own number. The feed already had a rule for moments, which refuses any before the year 2000.

**Fix.** Both use that rule, `posting.ParseMillis`. The cost is that no history can be dated before 2000, which the feed could not address anyway.

That at first broke `holdout import`, which asks whether a cluster is importing by an empty `RESEND AT 1`. The tester's script showed it within minutes.

**Tests.** A row in `TestABadFileIsRefusedWithItsLineAndTheCause`, and one among the malformed forms of RESEND in the engine's tests of imports.

**A related find, which the server cannot mend.** The tester sent a history through `redis-cli` during an outage. That goes on after an error, so two payments were passed over, and later ones then shut out their dates. Each failure was reported, but the manual had said only that one can start again.
The server cannot know that a client has skipped a command, so the manual now says to stop at the first error.

Index: the books | two more parsers of a moment lacked the feed's check
