# An orderly close hid commands that had run

**How it showed** (the case `stop-drops-replies`). A gateway got SIGTERM while a client was over 3 s behind with reading. The connection ended in an orderly way after the replies to 40 INCRs, and over 100 had run. The documents tell such a client to send the rest again.

**The cause.** Replies that were thrown away led to the same close as replies that were delivered. The siblings: a client that is evicted for not reading, and a gateway that is killed, whose sockets the kernel closes in good order.

**The fix.** Every connection is set to be reset from its start, and only `hangUp`, after the last reply, takes that back.

**Tests.** `TestAStoppingGatewayResetsAClientWhoseRepliesItThrowsAway`, `TestAConnectionThatIsMerelyClosedIsReset`.

**The cost.** Two system calls for each connection. A reset also destroys the replies that were in the socket.

**Attempts that failed.** None.

## The attempt to break it

An independent review read each way in which a connection ends, with TLS and without, and found no orderly close behind a lost reply. The case held again, and a test fails without the reset.

Index: replies | an orderly close hid commands that had run
