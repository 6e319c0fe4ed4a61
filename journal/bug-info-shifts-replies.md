# Alice was told bob's balance

**How it showed** (the case `info-shifts-replies`). A gateway's memory for waiting commands was full, and a client sent INFO. It got two replies, and every later reply on that connection was one behind: `BALANCE alice` gave bob's balance.

**The cause.** INFO samples the keys by a scan whose errors the client must not hear. The refusal replaced the request, and lost the mark that said so. A sibling, by the code: a scan that was refused after one of its attempts had been taken back kept that attempt's page, and so would be answered twice.

**The fix.** No page of a scan is ever written, refused or not: its session answers. Each request that is a reply carries the number of its command, and `emit`, where replies are written, resets a connection on which the nth reply would not be the nth command's.

**Tests.** `TestEachCommandGetsOneReplyWhileTheMemoryIsFull`, `TestAConnectionWhoseRepliesAreOutOfStepIsReset`.

**The cost.** A counter for each connection.

**Attempts that failed.** None. Only keeping the mark would have mended this case, and left the next unnoticed.

## The attempt to break it

An independent review pipelined 16,000 commands on eight connections, most of them random and many malformed, with a marker behind every four. Each marker came in its place, and no connection was reset. The case held again, and the test fails without the check in `emit`.

## An attack on all replies

An independent review, with the code in hand, attacked the demo with and without TLS, in RESP2 and RESP3. It found no wrong or misplaced reply.

- Four clients on two hosts sent some 30,000 random commands in pipelines that were cut at random places, half of the time while leaders were killed or paused. Redis judged the keys, MULTI, WATCH and scripts, and a model the money, with amounts up to 2^63 and ids that were used again.
- Pairs of clients at two gateways raced for some 750 updates under WATCH, 1,000 ids with different arguments, 800 holds at their deadlines, with and without scripts, and 950 keys at theirs.
- 48 clients at a time, in eight kinds of pipeline, met a SIGTERM, one in an outage, and a kill. After each SIGTERM, no command had run without a reply. The kill reset every plain connection. Over TLS the client's library called that an end of input, but the one socket that we looked at beneath it was reset.
- 64 clients gave up in an outage, behind each kind of command, by a close, a half-close, a reset or TLS's own notice. None of their payments ran.
- Nine kinds of large command from 16 clients took a log to 0.9 GiB at most. Stores with `store_memory = "256MiB"` stayed at 200 MiB under the largest reads. [A gateway did pass its memory](bug-connections-eat-memory.md), which is fixed.

Index: replies | every reply was one behind after an INFO on a full gateway
