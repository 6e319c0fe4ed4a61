# The examples gave up a payment during an upgrade

**Who found it.** An independent model testing the clients. [An earlier fix](bug-example-pays-twice-before-format-8.md), c4462bb8, caused it.

**How it showed.** A gateway of release 1.2.0 was restarted on the new release. Both examples answered `unresolved` for a payment that was a second old, although the cluster kept ids for 35 days.

**Cause.** No leader tells the window before format 8, so the gateway claimed only the time since its own start.

**Fix.** We had assumed that a gateway cannot know the window in format 7. But each answer of a store carries it. The first `CONFIG GET id_window` now reads one key, and the gateway keeps what that answer says.

**Cost.** That command takes one more round trip, once. If the read fails, or before format 7, the window still begins with the gateway, since nothing tells what was forgotten earlier.

**Test.** `TestInFormatSevenANewGatewayLearnsTheIDWindowFromAStore`.

Index: availability | a restarted gateway claimed no id window in format 7, so the examples did not retry
