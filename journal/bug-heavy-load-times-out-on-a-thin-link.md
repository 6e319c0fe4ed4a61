# On a thin link, much of a bulk load of large values can get UNKNOWN

[Windows of bytes](one-flow-control.md) have fixed this bug.

**Who found it.** An independent model testing [the fix for a burst into a thin link](bug-thin-follower-starves-a-gateway.md). The bug is older than that fix.

**How it showed.** One of three voters had links of 1.1 Mbit/s. A client pipelined 30 SETs of 100 KB, and 17 got UNKNOWN. Another client waited for only 2.3 s.

**Cause.** Commands that cost over 64 KiB take the heavy stream, which is not held to a volume. So more enter it than the link carries before their deadline.

**Still open.** No fix was attempted, since there was no time to test one under overload. Heavy commands need their own queue in front of their volume. Closing the shared queue whenever that is full would make payments wait behind them.

**Test.** `TestABurstOfHeavyWritesKeepsToTheVolume` is expected to fail.

Index: availability | on a thin link, much of a bulk load of large values can get UNKNOWN
