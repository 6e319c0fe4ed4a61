# A gateway that reached only the leader told no id window in format 7

**Who found it.** An independent model testing [an earlier fix](bug-examples-give-up-during-an-upgrade.md).

**How it showed.** Before `finish-upgrade`, such a gateway took payments, but `CONFIG GET id_window` gave nothing. The Go example gave up a retry after a minute, and never made the next payment.

**Cause.** The gateway asked for the window only once a quorum had confirmed the format, and with a scan, which in format 7 needs a quorum too. It needs neither: a store's window is true in every format from 7 on.

**Fix.** The gateway takes the window from the first answer of a store in the leader's term. `CONFIG GET id_window` brings one about with a plain read, which ends without a quorum too.

**Cost.** If a gateway has read nothing since it started, that command waits through an outage as any read does.

**Test.** `TestInFormatSevenAGatewayThatReachesOnlyTheLeaderLearnsTheIDWindow` gets no window without the fix.

Index: availability | in format 7, a gateway that reached only the leader told no id window
