# A hold stayed open for a command that no longer waited

**Fixed where the leader that postponed the command also answers it. The rest is open.**

**Who found it.** An independent model testing [the fix that keeps a waiting command's holds open](bug-script-with-a-fallback-cannot-be-sent-again.md). That fix, 8e89f966, caused it.

**How it showed.** After a restore, a draw with KEEP waited once and then succeeded. The rest of its 8 s hold stayed open after `resume-expiry`, and a later payment got a final NOFUNDS.
A postponed CAPTURE did the same if it ended as BLOCKED.

**Cause.** `reprieveHolds` overwrote the deadline with one 25 hours away, and nothing knew the old one.

**Fix.** The leader remembers each hold's own deadline and the ids that wait for it, also after the pause. The last of those to be answered puts the deadline back, unless an ADJUST has set another.
A draw that is only a repeat, in a MULTI that waits for another part, earns no reprieve.
A CAPTURE that still waits keeps even an overdue hold open, on purpose: it may have been acknowledged before the deadline. RELEASE ends that hold.

| option | why it lost |
|---|---|
| Put the deadline back at the first success | A second acknowledged draw on that hold would get SETTLED |
| Write the reprieve only at `resume-expiry` | After a failover nobody would know of the command, and its hold would expire |
| Undo 8e89f966 | An acknowledged capture would be lost, which is worse than a refusal |

**What is open.** The reprieve still runs its full time in three cases. RELEASE or ADJUST of the hold ends it.

- The lead has moved. The hold's record would have to carry its own deadline and the waiting ids. Format 7 has no room for those, and it was not tried for format 8.
- The command's id is given up with RELEASE, and no later command names the hold. That RELEASE does not fetch the hold's record.
- A script takes another branch, and no longer uses the hold. It may only be refusing for now, so the leader cannot tell that it is done.

**Cost.** Two writes of the hold's record in place of one, and at most 64 MiB at the leader. Past that, every reprieve runs its full time. A plain payment's path is unchanged.

**Tests.** `TestAReprieveEndsWithItsLastCommand`. `TestNoReprieveOutlivesItsCommand` is expected to fail.
