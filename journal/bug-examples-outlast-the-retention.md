# The examples retried for longer than the cluster keeps ids

**Who found it.** An independent model that checked a record of clients' requests against the promises.

**How it showed.** With an `id_retention` of 4 s, a payment that was given to the Go or Node example again after 12 s, with its true SINCE, was made twice.

**The cause.** Both had 23 hours as a constant, and a client had no way to learn the setting.

**The fix.** `CONFIG GET id_retention` gives the gateway's setting. The longest setting of any gateway or store counts, so the cluster keeps ids for at least that long. The examples ask before each retry, and stop an hour earlier, or halfway if that is later. They do not retry through a gateway that does not tell.

**The second fix.** A raised retention brings back no forgotten id, so just after a raise the setting still allowed a second payment. From format 8 the leader tells the gateways how far back ids are remembered, and the examples ask for that, as `id_window`.
Reading it through `XINFO BOUNDS` would have needed no format, but no retry could then be made while any partition is disputed. The 23 hours stay as an upper bound. Earlier formats needed [a third fix](bug-example-pays-twice-before-format-8.md).
After an upgrade from format 6 the window starts at zero, since the log does not know the earlier retention. The examples then give up early, which is safe.

**The tests.** `TestExamplesInGo` and `TestExamplesInNode`, in `heedRefusalsAndTheRetention`, and `TestTheExampleRetriesNoIDThatWasForgottenBeforeARaise`.

**The cost.** Each retry takes one more round trip to the gateway. A first attempt takes none.

**A mistake on the way.** The first Node version caught its own "too old" and tried again for a minute. The original script held all the same, and only its running time of 84 s gave that away.

Index: availability | the examples paid twice under a short `id_retention`
