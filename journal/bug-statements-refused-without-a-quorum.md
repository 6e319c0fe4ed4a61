# A gateway without a quorum refused statements

**Who found it, and how it showed.** An independent model testing clients cut a gateway off from every site but the leader's. It served payments and balances, but no statement and no feed.

**Cause.** A read that no round confirms is sent through the stream instead, and a page could not travel there.

**Fix.** From format 8 on, [its bookmark](bug-statements-beside-payments-miss-deadlines.md) does. The release of that entry confirms the read, and the pages then need no round. Like other reads there, it takes about 0.3 s longer. Scans are still refused, as documented.

**Test.** `TestEveryCommandThroughAGatewayThatReachesOnlyTheLeader`.
`TestNoPageIsAnsweredUntilAQuorumHasConfirmedItsLeader` had pinned the bug, since its leader could still release entries. It now withholds both kinds of confirmation, and demands the same refusal.

Index: availability | pages could not be confirmed through the log
