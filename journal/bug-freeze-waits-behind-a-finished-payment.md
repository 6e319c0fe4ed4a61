# A freeze waited behind a payment that had already been made

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** A model that read [the rule for resending](bug-resending-spends-the-ids-of-dependent-payments.md) afresh.

**How it showed.** While expiry was paused, a payment got UNAVAILABLE, and succeeded at its next try. A freeze of its payer then still got "it must not overtake" that payment.

**Cause.** A lone payment that succeeds takes a short path, which never told the queues of postponed commands. The engine's test rig does not take that path. Likewise, the id in a script's fallback stayed in the queues if the script later took the other branch.

**Fix.** The short path is not taken while any command is postponed. When a postponed command runs, all its ids leave the queues.

**Cost.** None outside the pause.

**Tests.** `TestNothingWaitsBehindAPlainPaymentThatHasSinceBeenMade` and `TestAScriptWithAFallbackLosesNothingWhenSentAgain`.

Index: availability | during the pause, a freeze waited behind a payment that had since been made
