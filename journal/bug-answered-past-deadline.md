# A payment was made after its deadline

**How it showed** (the case `answered-past-deadline`). In an outage, a TRANSFER behind a SCAN, or behind WATCH and EXEC, was answered after 15 s, and moved the money only then. The deadline is 10 s.

**The cause.** The deadline counted from when the reader took the bytes from the socket, which it does not do while it awaits an answer. A sibling: paying for the gateway's own work started the deadline anew even if the reader had not waited, so a pipeline with INFO in it had its deadline put off again and again.

**The fix.** Input that came while the reader awaited an answer keeps the time at which the poller saw it ([the same watch](bug-closed-client-misjudged.md) as for a close), and is refused at once if that is too long ago. Only time in which the connection was really held back is left out.

**Tests.** `TestADeadlineCountsWhileTheReaderWaits`, with TLS and without.

**The cost.** Commands that come during one wait may be given the time of the first of them, and so be refused early. It needs Linux.

**Attempts that failed.** None.

## The attempt to break it

An independent review found that **the fix refused a bulk load.** A SCAN in the load made the commands behind it count all their time in the socket, also that for which the load had been held back before the SCAN.
A command now never counts as older than the one before it. `TestAWaitInABulkLoadDoesNotCountTheTimeForWhichItWasHeldBack` shows it, with TLS and without.
On the demo, 30,000 scripts with a SCAN among them then took 16 s, and none was refused. A pipeline whose own waits add up to the deadline, as of thousands of WATCHes, is refused from there on.

Index: replies | a payment was answered, and made, after its deadline
