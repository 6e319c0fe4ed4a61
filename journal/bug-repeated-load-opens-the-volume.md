# A repeated bulk load into a thin link can stop a gateway's other writes

[Windows of bytes](one-flow-control.md) have replaced the volume. They had the same bug. It was listed as a limit for a while, since links this thin are under [a stated minimum](min-link-rate.md). But a thin link is an ordinary fault. It is **fixed in format 10.**

**Who found it.** An independent model testing [the fix for a burst into a thin link](bug-thin-follower-starves-a-gateway.md).

**How it showed.** One of three voters had links of 1.1 Mbit/s. A client pipelined 7,000 SET NX of 1 KB, and the first 4,000 keys existed. Another client of that gateway got UNKNOWN, and made no write for 16 to 25 s. With only the new keys, it waited 5.8 s.

**Cause.** The gateway's volume takes each prompt answer as proof that the links carry the command's price. A write that changes nothing logs only its reply. So the first 4 MB open the volume, and all the new values enter the stream at once.

**Fix.** The leader marks the answer to a batch that wrote under an eighth of its own size. Such an answer can shrink a window, and never raises it. A window that such answers fill does not count as opening, so a flood of them is shed.

| option | why not |
|---|---|
| Take no nil or error as proof | It needs no new field, but a script or a SETNX that changes nothing gives neither |
| Let a window grow by a multiple of the logged bytes | Growth adds up, so a long enough load would still open it |
| Go by the logged bytes alone | A key that is written many times in one entry is logged once, so a busy key would keep the window at its start. Replaced writes therefore count |

**Cost.** Five bytes in such an answer. A load that changes nothing gets 512 KiB in a round trip through each of a gateway's shards, unless other writes have opened the window. A load that overwrites one key can still open it.

**Tests.** `TestWritesThatLoggedNothingDoNotRaiseTheWindow` demands what it did, with the mark in its answers. `TestAnAnswerTellsWhetherItsBatchWroteFarLessThanItsSize` has the leader's side.

On the real programs, three voters had links of 1.1 Mbit/s, and 20,000 of 26,000 keys existed. Without the mark, 12 of six other clients' writes got UNKNOWN. With it none did in two runs, and the slowest took 6.7 s.

Index: availability | a repeated bulk load into a thin link could stop a gateway's other writes
