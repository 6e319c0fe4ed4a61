# The safe retry paid twice

**How it showed** (the case `late-attempt-pays-twice`). A client sent a TRANSFER to a frozen gateway, gave up, and paid through another. The first woke after `id_retention`, read the command, and paid again.

**The cause.** A command's age counted from when it was read, and the close behind it passed for a script's.

**The fix.** Three rules, for three kinds of evidence.

- [The close is judged by the kernel's times](bug-closed-client-misjudged.md), which stops this very case.
- A gateway that finds that it was frozen for half of `id_retention` refuses what it holds, and what it then finds in its sockets (`gateway/vigil.go`). That covers a client that has not closed.
- If its clock was frozen too, the log's time shows it. An idle stream is now forgotten after about half of `id_retention` at most, where it was always an hour, so neither a batch that was held up nor a new one can run. The id of the next stream is the log's time, which the gateway compares with its own clock.

**Tests.** `TestAFrozenGatewayRunsNothingThatItFindsOnWaking`, `TestAGatewayWhoseClockWasFrozenTooLearnsItFromTheLog`, `TestAStreamIsForgottenBeforeAnyId`, and for the healthy case `TestAShortFreezeCostsNoWrite` and `TestLongSilenceCostsNoWrite`.

**The cost.** After such a freeze a gateway refuses all commands for a second. A stream lives for 15.5 s at least, so the third rule needs an `id_retention` of 20 s. Bytes that a proxy holds carry no sign of their age, so no gateway can refuse them.

**Attempts that failed.** Hanging up on whatever is read in the second after a freeze missed a frozen clock, a batch that had already left, and a second freeze within that second.

## The attempt to break it

Not yet made.
