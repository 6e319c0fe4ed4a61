# The examples stopped at NOPERM

**Who found it.** An independent model testing the clients. Commit e110650c caused it, which forbade the role `payments` to pay out of an UNLIMITED account.

**How it showed.** The Go and Node examples retried such a payment for a minute, called its outcome unknown, and ended without making the payments behind it.

**The cause.** They took every NOPERM for a fault of the login, which says nothing of an earlier attempt. But this one comes from the ledger, and only after it has found the id unspent.

**The fix.** They report it as `invalid` and go on. Any other NOPERM is still retried, since a user that has been made read-only may have paid before. The wallet already took NOPERM as final.

**The tests.** `TestExamplesInGo` and `TestExamplesInNode`, in `payThroughFailures`.

**The cost.** None, and no attempt failed.

Index: availability | the examples retried a payment that their role forbids, and dropped the later ones
