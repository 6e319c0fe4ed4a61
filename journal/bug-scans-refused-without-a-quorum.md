# Scans were refused by a gateway that reaches only the leader

**Who found it.** The model that compared the tests with the promises. The test of every command left the scans out, and the manual had been changed to match.

**How it showed.** Such a gateway served payments and all other reads, but SCAN, DBSIZE and ACCOUNTS got UNAVAILABLE at their deadline.

**Cause.** A read that no round of voters confirms goes through the log instead. A scan cannot, and [the fix for statements](bug-statements-refused-without-a-quorum.md) had left it out because it has no bookmark.

**Fix.** A scan needs no bookmark. Once any command that was sent after its arrival has been released, no page is read from before that entry. So from format 8 a scan behind its stand-in needs no round, and one that no round confirms is taken back and sent with a stand-in. A scan that is read ahead needs none either, since the leader checks it afterwards.

Sending a stand-in with every scan would have been simpler, but then a connection that only reads would depend on the log taking writes.

**Cost.** None while the voters can be reached.

**Tests.** `TestEveryCommandThroughAGatewayThatReachesOnlyTheLeader` and `TestScansKeepTheirPlaceThroughAGatewayThatReachesOnlyTheLeader`.

Index: availability | a gateway that reaches only the leader refused SCAN, DBSIZE and ACCOUNTS
