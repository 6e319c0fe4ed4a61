# The examples could still pay twice before format 8

**Who found it.** An independent model that tested [an earlier fix](bug-examples-outlast-the-retention.md).

**How it showed.** At format 7, `id_retention` was raised from 5 s to 35 days. The Go example then sent a forgotten id again, and paid twice.

**Cause.** No leader tells the window before format 8, and the gateway gave its setting as `id_window` instead.

**Fix.** It now gives the time since it first heard from a leader, up to its setting. A gateway's greeting tells the leader its setting, so the cluster has kept ids that long ever since. Leaving `id_window` out would have stopped all retries until the upgrade is finished.

**Test.** `TestWhileNoLeaderTellsTheIDWindowItBeginsWithTheGateway`.

**Cost.** The examples answered `unresolved` instead of retrying through a gateway that had just started. That is now so [only before format 7](bug-examples-give-up-during-an-upgrade.md).

Index: availability | the examples could still pay twice before format 8
