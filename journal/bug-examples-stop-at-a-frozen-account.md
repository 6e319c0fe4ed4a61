# The examples stopped at a frozen account

**Who found it.** An independent model that checked a record of clients' requests against the promises.

**How it showed.** The Go and Node examples retried a payment that got BLOCKED or WRONGASSET for a minute, called its outcome unknown, and ended without making the payments behind it.

**The cause.** Their list of final refusals lacked those of assets and account states.

**The fix.** The list has every refusal that a TRANSFER can get. It stays a list of what is final, because an error such as NOPERM says nothing of an earlier attempt, and must not be reported as "no money moved". The wallet already took both refusals as final.

**The tests.** `TestExamplesInGo` and `TestExamplesInNode`, in `heedRefusalsAndTheRetention`.

**The cost.** None, and no attempt failed.

Index: availability | the examples retried BLOCKED, and dropped the later payments
