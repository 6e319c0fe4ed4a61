# Two commands left a site without a witness, and did not say what that costs

**How it showed.** An independent review retired the last site's only running witness. The warning spoke of the last two sites, and not of `holdout vouch`, which every restart needed from then on.
It also killed a founder within a second of `holdout recover` returning. That needed `vouch` too, though three witnesses ran: it had not seated them yet.

**Cause.** Both refusals are right: [no site is believed about its own disk](bug-old-disk-second-leader.md). Status says so while it holds, but neither command did.

**Fix.** The warning before a retirement names `holdout vouch` if no other witness is up. A recovery ends by saying that no witness has a seat yet, if that is so, and what a restart then needs.
It does not wait for the seat, since there may be no witness, and clients should be told to send again at once. So the gap is still there: about 6 s on the demo.

**Tests.** `TestRetiringTheLastWitnessSaysThatRestartsWillNeedVouching` and `TestARecoverySaysIfARestartWouldStillNeedVouching`.

**Cost.** None.

## The attempt to break it

None was made.
