# An export that was resumed after an upgrade had the present balances

**Who found it.** An independent model that tested [an earlier fix](bug-audit-passes-a-wrong-hold.md).

**How it showed.** An earlier build began `export balances --at`, and the new one resumed it. It succeeded, with the present balances instead of those of the instant.

**Cause.** That fix changed the keys in the work directory. The new build found no account there, and so took each for one without postings. Nothing in the directory named its version.

**Fix.** The job's file begins with a version, and a directory without it is refused and kept. That covers `audit` and `reconcile` too, whose state has also changed.

**Test.** `TestTheWorkOfAnEarlierReleaseIsNotResumed`.

**Cost.** A job that an upgrade interrupts must begin again, or be finished by the old program.

Index: availability | an export that was resumed after an upgrade had the present balances
