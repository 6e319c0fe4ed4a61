# Status printed an empty name

**Who found it.** An independent model listed it as a lead.

**How it showed.** In a test, status said that a gateway "waits for , which takes no writes".

**Cause.** A gateway finds that it is writable first, and reads its leader's name afterwards. It can lose the leader in between.

**Fix.** Status says that such a gateway waits for a leader, which costs nothing.

**Test.** `TestAGatewayThatHasJustLostItsLeaderWaitsForNoEmptyName`.

Index: old disks | status said that a gateway waits for a site with no name
