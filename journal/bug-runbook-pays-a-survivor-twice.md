# The runbook paid twice for a surviving POST with a leg of 0

Index: the last copy | the runbook asks the cluster whether a write has survived, and a test follows its sentences

**Who found it.** An independent model testing the operator's tools.

**How it showed.** A POST with a fee of 0 succeeded just before the moment that was restored, and so was on its client's list. Step 3 said to drop a leg that moved 0, which changed the command, so it got IDCONFLICT. The table then said to take a new id, and the money moved again.

**Cause.** Both sentences date from before a leg of 0 was allowed. The table guessed from the look of a command whether it had survived, and the test had its amounts written out by hand.

**Fix.** Legs of 0 stay, except in front, where none may stand. After IDCONFLICT the client sends the command as it first did. Its id is taken, so that moves nothing, and the fingerprint tells exactly whether it is the same command.
We first meant to compare LOOKUP's cursor with the receipt's. That pays twice if a stray retry of a HOLD with UPTO has brought the write back under another cursor.

Going through every kind of write showed two more faults. A write with ALL was left out as a survivor even if another command had taken its id. And a surviving SET was sent again, while a later INCRBY of its key was left out as a survivor. Earlier writes of that key are now left out too.

A second independent model then broke that fix twice. A MULTI was left out whole although only one of its commands had survived, as a repeat of an earlier write. And after a HOLD had got a new id, its CAPTURE paid the other client's hold, since only refunds were told to follow.
The row now leaves out one command, and every command follows a new id. The test had others take only ids that nothing named later, and it resent in format 10 even where it had written in 9.

**Test.** `TestTheRunbookBringsBackEveryKindOfWriteExactlyOnce` has a client that knows only what it sent and was answered. It loses the writes from each position on, in formats 9 and 10, with and without other clients that open its accounts and take its ids.
`TestTheRunbookSaysWhatItsTestsFollow` fails if one of the sentences changes. The test on real processes now has a leg of 0, a sweep of 53 legs and an OPEN with a limit.

**Cost.** One more round trip for a survivor that had ALL or UPTO.
