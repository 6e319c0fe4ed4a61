# In format 7, `CONFIG GET id_window` can hold up its connection for a whole `command_deadline` in an outage

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** With all sites paused, that command and a PING behind it took 9.5 s, and gave no window.

**Cause.** `learnIDWindow` reads from a store even if no site is in reach.

**Still open.** No fix was attempted, for lack of time. It could skip the read while the gateway has no leader. But it would then give no window during a short failover either, and the Go example gives up on that.

**Test.** `TestInFormatSevenTheIDWindowDoesNotWaitOutAnOutage` is expected to fail.
