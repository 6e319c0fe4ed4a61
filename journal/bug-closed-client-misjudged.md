# A payment ran after its client had given up

**How it showed** (the case `closed-client-misjudged`). In an outage, a client sent a TRANSFER behind a DBSIZE or a WATCH, and closed after a second. The money moved when the link came back. And a script that closed its side 10 ms behind its command was refused, because the gateway was held up just then.

**The cause.** The gateway measured how long its reader had waited for the end of input, and not how long the client had paused. A reader that waited for anything else did not look at its socket at all. A sibling: a write that was in line for a batch still left if it was under 250 ms old.

**The fix.** The poller tells of input and of its end whatever the reader is doing (`gateway/unread.go`), and the pause is taken from the kernel's own times. Under TLS the goodbye is itself input, and is told from a command by its size. Where the pause cannot be known, the command is refused.

**Tests.** `TestAClientThatGivesUpIsNoticedWhileItsReaderWaits` and `TestAClientThatGivesUpIsNoticedWhileItIsHeldBack`, each with TLS and without; `TestTheKernelTellsAScriptFromAClientThatGaveUp`, `TestAWriteInLineForABatchStaysWhenItsClientGivesUp`, and for the healthy case `TestAScriptIsServedThoughItsReaderWaits`.

**The cost.** A system call for each connection, and for each read that does not empty the socket. It needs Linux. A close that waits in the client's own kernel behind a full window is, on the wire, a script's, and no gateway can tell them apart.

**Attempts that failed.** A goroutine that watched the socket while the reader awaited an answer covered neither TLS nor a reader that was held back.

## The attempt to break it

An independent review had clients close their side right behind 1 to 200,000 INCRs, some with a SCAN or a WATCH among them. It did so with TLS and without, on an idle gateway and beside 100 pipelining connections. All 168 got every reply, and none was refused. The case held again.
