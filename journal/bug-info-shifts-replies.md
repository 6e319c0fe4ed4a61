# Alice was told bob's balance

**How it showed** (the case `info-shifts-replies`). A gateway's memory for waiting commands was full, and a client sent INFO. It got two replies, and every later reply on that connection was one behind: `BALANCE alice` gave bob's balance.

**The cause.** INFO samples the keys by a scan whose errors the client must not hear. The refusal replaced the request, and lost the mark that said so. A sibling, by the code: a scan that was refused after one of its attempts had been taken back kept that attempt's page, and so would be answered twice.

**The fix.** No page of a scan is ever written, refused or not: its session answers. Each request that is a reply carries the number of its command, and `emit`, where replies are written, resets a connection on which the nth reply would not be the nth command's.

**Tests.** `TestEachCommandGetsOneReplyWhileTheMemoryIsFull`, `TestAConnectionWhoseRepliesAreOutOfStepIsReset`.

**The cost.** A counter for each connection.

**Attempts that failed.** None. Only keeping the mark would have mended this case, and left the next unnoticed.

## The attempt to break it

An independent review pipelined 16,000 commands on eight connections, most of them random and many malformed, with a marker behind every four. Each marker came in its place, and no connection was reset. The case held again, and the test fails without the check in `emit`.
