# A payment ran after its client had given up

**How it showed** (the case `closed-client-misjudged`). In an outage, a client sent a TRANSFER behind a DBSIZE or a WATCH, and closed after a second. The money moved when the link came back. And a script that closed its side 10 ms behind its command was refused, because the gateway was held up just then.

**The cause.** The gateway measured how long its reader had waited for the end of input, and not how long the client had paused. A reader that waited for anything else did not look at its socket at all. A sibling: a write that was in line for a batch still left if it was under 250 ms old.

**The fix.** The poller tells of input and of its end whatever the reader is doing (`gateway/unread.go`), and the pause is taken from the kernel's own times. Under TLS the goodbye is itself input, and is told from a command by its size. Where the pause cannot be known, the command is refused.

**Tests.** `TestAClientThatGivesUpIsNoticedWhileItsReaderWaits` and `TestAClientThatGivesUpIsNoticedWhileItIsHeldBack`, each with TLS and without; `TestTheKernelTellsAScriptFromAClientThatGaveUp`, `TestAWriteInLineForABatchStaysWhenItsClientGivesUp`, and for the healthy case `TestAScriptIsServedThoughItsReaderWaits`.

**The cost.** A system call for each connection, and for each read that does not empty the socket. It needs Linux. A close that waits in the client's own kernel behind a full window is, on the wire, a script's, and no gateway can tell them apart.

**Attempts that failed.** A goroutine that watched the socket while the reader awaited an answer covered neither TLS nor a reader that was held back.

## The attempt to break it

An independent review had clients close their side right behind 1 to 200,000 INCRs, some with a SCAN or a WATCH among them. It did so with TLS and without, on an idle gateway and beside 100 pipelining connections. All 168 got every reply, and none was refused. The case held again.

## Two more ways to misjudge a client under TLS

`TestAClientThatGivesUpIsNoticedWhileItsReaderWaits/TLS` once failed in CI: one of six clients that had given up was taken for a script. We first took that for a slow machine.
It was the gateway, which had two defects. The failure's output fits either. With each, a command could run although its client's close had already arrived. No reply was wrong.

**The kernel counts the end as a byte before it reports the end.** `TCP_INFO` can give a count of bytes that includes the FIN, together with a state that does not. The goodbye then seemed to have 25 bytes, one more than
the 24 that tell it from a command, so the close seemed to follow a command at once. The goodbye itself makes the poller ask, a few microseconds before the FIN comes.
A program that asks in a loop saw that reading on 7,022 of 10,000 connections. A goodbye may now have 25 bytes. The shortest command takes 27.

**A gateway that was held up dated a command by when it saw it.** If the client gave up within 50 ms of the end of the hold-up, the command and the close seemed to have come together.
The manual says that such a command is refused. The gateway now notes when its ticks were 50 ms apart, and takes what it sees under TLS in the next 50 ms to be of unknown age.
So a script under TLS that arrives just then is refused, and may try again. Without TLS nothing changes, since the kernel dates the command.

`TestAClientUnderTLSIsAScriptOnlyIfItIsKnownToHaveClosedAtOnce` has both cases in virtual time, and `TestAClientThatGivesUpAsAFreezeEndsIsNotTakenForAScript` has the second on real sockets. Each failed with its fix taken out.

Index: replies | a payment ran after its client had given up
