# In format 7, `CONFIG GET id_window` held up its connection for a whole `command_deadline` in an outage

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** With all sites paused, that command and a PING behind it took 9.5 s, and gave no window.

**Cause.** `learnIDWindow` read from a store even if no site was in reach.

**Fix.** That read is now optional: the gateway gives it up whenever it has no leader. Looking only before the read would not do, since the gateway takes half a second to miss its leader.
The reply then has no window, even if a leader has just returned. The fallback, which is the time since the gateway first met a leader, could be so short that a client stops retrying.

On real processes, with paused sites of 1.2.0, the command and its PING took 0.41 s instead of 9.9 s as the outage began. Later in it they took under 10 ms instead of 9.5 s.

We had feared that the Go example gives up when it gets no window. That was wrong: it asks again after 100 ms, and so does the one for Node.

**Cost.** In format 7, a gateway that has served no read gives no window during a short failover, where it used to wait. Each command costs the test of one flag.

**Tests.** `TestInFormatSevenTheIDWindowDoesNotWaitOutAnOutage` and `TestInFormatSevenTheIDWindowIsGivenUpWithTheLeaderAndLearnedFromTheNext` fail without the fix.

Index: availability | in format 7, `CONFIG GET id_window` held up its connection for a whole `command_deadline` in an outage
