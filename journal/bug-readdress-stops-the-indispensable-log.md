# A change of layout stopped a process that the cluster needed

**Fixed.** This also covers `readdress-stops-the-only-copy`, `gateway-remove-takes-the-last-live-one` and `entry-retire-takes-the-last-live-gateway`.

**Who found it.** Independent models that tested voting and the operator's tools on the real programs.

**How it showed.** Each of these exited 0, and stopped service:

- `layout readdress` of the top-ranked log of two, while the only witness was down;
- `layout readdress` of the store that had the only copy;
- `gateway remove` or `entry retire` of the only gateway that ran, while the layout still listed a dead one.

**The cause.** The planner checks only the layout, and knows nothing of what runs. The rule for what the cluster needs was private to `safe-to-stop`.

**The fix.** The rule is now `logapi.InService`. `safe-to-stop` fills it in from what each process says, and the leader from what it has heard. The leader asks it just before it makes each layout, one at a time, and does not count a gateway that is already leaving.

Three things differ from `safe-to-stop`:

- That command approves the top-ranked log here, because on SIGTERM the log first gives up its seat. A readdressed log cannot, since its peers hang up at once. So the caller says in which manner the log stops.
- A store, witness or gateway that is out of service already can always be moved, and so can a log without a vote. That may be the very repair.
- The leader does not wait for all other processes to be back.

**What it does not cover.** The leader takes a moment to notice that a process has died or moved, and counts on it until then. The command [now waits for that](bug-planned-steps-leave-writes-in-doubt.md).

**The tests.** `TestALogThatTheQuorumNeedsIsNotReaddressed`, `TestNothingThatTheLastSiteNeedsIsReaddressed` and `TestTheLastLiveGatewayStaysInTheLayout`.

**The cost.** The only gateway, or the last site's only witness, can no longer be readdressed while it runs: another must be added first. The leader's outlook errs on the low side, so beside lossy links it can refuse to move a voter or witness that was not needed. Nothing changes on the payments' path.

Index: availability | a change of layout stopped a needed log, the only copy or the last live gateway
