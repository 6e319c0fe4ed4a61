# A hold stayed open for a command that no longer waited

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing [the fix that keeps a waiting command's holds open](bug-script-with-a-fallback-cannot-be-sent-again.md). That fix, 8e89f966, caused it.

**How it showed.** After a restore, a draw with KEEP waited once and then succeeded. The rest of its 8 s hold stayed open after `resume-expiry`, and a later payment got a final NOFUNDS.
A postponed CAPTURE did the same if it ended as BLOCKED.

**Cause.** `reprieveHolds` overwrote the deadline with one 25 hours away, and nothing knew the old one.

**The first fix.** The leader remembers each hold's own deadline and the ids that wait for it, also after the pause. The last of those to be answered puts the deadline back, unless an ADJUST has set another.
A draw that is only a repeat, in a MULTI that waits for another part, earns no reprieve.
A CAPTURE that still waits keeps even an overdue hold open, on purpose: it may have been acknowledged before the deadline. RELEASE ends that hold.

| option | why it lost |
|---|---|
| Put the deadline back at the first success | A second acknowledged draw on that hold would get SETTLED |
| Write the reprieve only at `resume-expiry` | After a failover nobody would know of the command, and its hold would expire |
| Undo 8e89f966 | An acknowledged capture would be lost, which is worse than a refusal |

**The second fix.** The first left three cases, in which the reprieve still ran its full time.

| case | fix |
|---|---|
| The lead has moved | From format 8, the own deadlines and the waiting ids are in [the stored waitlist](bug-resent-payment-is-overtaken.md). Answers that come before a new leader has read it are kept, and applied then |
| The id is given up with a RELEASE, which does not fetch the hold | No client's command puts a deadline back any more. The leader nominates the hold for a sweep of its own, which fetches it, restores the deadline and releases it if it is overdue |
| A script takes another branch | Its waits end when the same script runs without an error, and either moves money or comes after the pause. One that moves nothing during the pause may only be refusing for now |

We first thought of putting the own deadline and the waiting ids into the hold's record. That would not have helped a RELEASE that never sees the record, and the record would have grown with every draw.

The first fix also left a moment in which the deadline was back but the hold was not yet swept, so a payment could get a final NOFUNDS. Such a payment is now deferred, as for any overdue hold.
An answer counts only when its entry closes, since a large entry can be discarded and run again.

**Cost.** Two writes of the hold's record in place of one, and two small records for each wait. Past 64 MiB of waiting commands, every reprieve runs its full time. So does one whose command is never sent again, since nothing says that it will not be.

**Tests.** `TestAReprieveEndsWithItsLastCommand`, `TestNoReprieveOutlivesItsCommand`, `TestAReprieveEndsWhenItsScriptTakesAnotherBranch` and `TestNoPaymentIsRefusedJustAsAReprieveEnds`.

## In format 7

A new leader still forgets the hold's own deadline, for [the same reason as it forgets the waiting commands](bug-resent-payment-is-overtaken.md#in-format-7). The options above that store nothing would lose an acknowledged capture.
`TestNoReprieveOutlivesItsCommandBeforeTheUpgradeIsFinished` expects that case to fail, and demands that a RELEASE ends the reprieve in format 7 too.

Index: availability | a hold stayed open for a command that no longer waited
