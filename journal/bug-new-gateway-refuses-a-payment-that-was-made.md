# A new gateway refused a payment that had been made

**Found by** an independent model testing clients and access, on real processes.

**How it showed.** An entry point started on a new disk with a file of format 6, and heard nobody for 5 s. It answered the retry of a paid POST with `ERR this needs format 7`. The example wallet called a paid refund refused, and then exited on the same reply to XREAD.

**Cause.** A gateway's format is only a lower bound until it hears from the cluster. It used that bound to deny that a higher format was active. For the same reason it gave `id_retention` as `id_window`, which is too long after a raise of the retention.

**Fix.** A gateway says that a format is not active only while it has a leader that a quorum has just confirmed. Otherwise it answers UNAVAILABLE, and leaves `id_window` out. It would not be enough to have heard a leader once, since the gateway can be cut off during the upgrade.

**Test.** `TestAGatewayWithoutALeaderDoesNotSayThatAFormatIsInactive`.

**Cost.** Until the upgrade is finished, such a refusal or a CONFIG GET waits for a round trip to the nearest quorum, at most twice a second. Commands that run pay nothing.

Index: availability | a gateway took its old file's format for the active one, and gave a retry a final ERR
