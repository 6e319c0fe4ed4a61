# A failover just after the raise to format 8 can block every freeze and RELEASE

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Open.** It was found by the model that fixed [the same fault after a burst](bug-brief-burst-blocks-every-freeze.md), and has been shown only on the engine.

**How it shows.** Resent commands wait in format 7, and their records would take over 256 KiB. `holdout finish-upgrade` raises the format, and the leader changes within the next few entries.
An unrelated freeze or RELEASE then gets UNAVAILABLE until expiry is resumed. Nothing is lost.

**Cause.** Format 7 stores no waitlist, so after the raise up to 64 MiB of it are written, at 256 KiB an entry. A leader that takes over meanwhile knows that records are missing, but not whose, and holds back all that could overtake one.

| option | why it was not built |
|---|---|
| Write all of it in the first entry | No link has been shown to carry such an entry, and it cannot be refused as a command can. All writes could pause |
| Forget the rest, as format 7 does | A freeze could overtake a payment, which would be refused for good |
| First write a summary of the accounts that wait | This should work. It takes a new kind of record, and there was no time to test one |

**Test.** `TestAFailoverJustAfterTheRaiseHoldsBackNoUnrelatedFreeze` is expected to fail.

Index: availability | a failover just after the raise to format 8 can block every freeze and RELEASE
