# A repeated bulk load into a thin link can stop a gateway's other writes

[Windows of bytes](one-flow-control.md) have replaced the volume. They have the same bug. It was listed as a limit for a while, since links this thin are under [a stated minimum](min-link-rate.md). But a thin link is an ordinary fault, so it is an open bug again.

**Who found it.** An independent model testing [the fix for a burst into a thin link](bug-thin-follower-starves-a-gateway.md).

**How it showed.** One of three voters had links of 1.1 Mbit/s. A client pipelined 7,000 SET NX of 1 KB, and the first 4,000 keys existed. Another client of that gateway got UNKNOWN, and made no write for 16 to 25 s. With only the new keys, it waited 5.8 s.

**Cause.** The gateway's volume takes each prompt answer as proof that the links carry the command's price. A write that changes nothing logs only its reply. So the first 4 MB open the volume, and all the new values enter the stream at once.

**Still open.** No fix was built, since there was no time to test one under overload.

| option | what stands against it |
|---|---|
| Take no nil or error as proof | A repeated payment gets its first answer, so it would still count. And a flood of refused commands would keep the volume opening for good, so it would never be shed |
| Have the leader tell how many bytes each batch logged | This is the likely fix, but it changes the protocol. The volume must then compare prices with logged bytes, and still shed a flood that logs nothing |

**Test.** `TestWritesThatLoggedNothingDoNotRaiseTheWindow` is expected to fail.

Index: availability | a repeated bulk load into a thin link can stop a gateway's other writes
