# A gateway's key can move the lead

**Open.** The table of stolen keys gave a gateway's key only what a client can do, and status. [A review](stolen-keys.md) saw it move the lead too.

**How it shows.** The gateway says that it cannot hear whichever site leads, and the lead goes to a site that seems to reach all entry points. With real processes it moved three times in 25 s, and no request took over 0.11 s. No answer is wrong.

**Cause.** The lead [moves away from a cut link](../docs/protocol.md#who-leads-and-who-votes) to an entry point, or its clients would go unserved.

**Why no fix exists.** The thief need not even lie. He can drop what the leader sends him, and run the honest program. Every process then sees just what it would if that connection were really broken, and the lead must then move.
The witness beside him proves nothing, since it may run on another machine. So it can only be slowed, and [the damper for a witness's key](bug-witness-key-moves-the-lead.md) does that here too.

**Test.** `TestAGatewayThatLiesAboutItsLinksMovesNoLead`, in the simulator, which is expected to fail. It first demands what does hold: after the first half minute the lead moves at most three times a minute, and writes never pause for 1.5 s.

## The attempt to break it

A second review wrote the test, at three sites, and the argument.
