# A pipelined write ran twice after two leaders had died

**How it showed.** An independent review found it by reading, and a test then had one `INCR` count twice. It needs a pipeline in which a command is deferred, because it met a longer value than it had paid for.
A later write of that connection must have left in the next batch, with anybody's command of over 2 KiB, and two leaders must then die while they have that batch.
A TRANSFER would not have paid twice, having an id, but could have run before the commands ahead of it, or after it had been answered UNAVAILABLE.

**Cause.** [The fix that spares a third leader](bug-getex-kills-leaders.md) caused it, so no release has it. After a deferral the gateway takes back all that follows on that connection, and sends it anew.
The copies that have left are harmless, since the leader defers them too, until a batch confirms the deferral. To withdraw the large command, the gateway encoded its batch again, with the confirmation of that moment. The batch so ended the stop, and ran the old copy.

**Fix.** A batch that is changed confirms no more than its first form did. The only other change is to empty it, and the leader ends no stop for an empty batch.

**Test.** `TestWhatWasTakenBackDoesNotRunWhenALeaderIsSpared`, which failed ten times of ten without the fix. It was not reproduced with real processes.

**Cost.** None.

## The attempt to break it

An independent review read each path that encodes, empties, withdraws or repeats a batch, and found no sibling. The leader splits none, and a withdrawn command keeps its chain.
It then wrote `TestEachWriteRunsAsItsReplySaysWhateverBecomesOfItsBatch`: a real gateway and engine, with pipelines of small, large and heavy writes, deferrals, lost and overtaken batches and replies, falling leaders and passing deadlines.
Each write must have run as its reply says, and in order. An earlier form of it, in which deadlines seldom passed, showed this bug for at least 7 seeds of 100 when the fix was taken out. With the fix it held for 300, with 2,308 deferrals, 11,908 repeats and 1,984 UNKNOWNs.
It runs 8 seeds, or as many as `SEEDS` says. The sequencer is not part of it.
A second review looked for a way in which it could fail by timing alone, and found none. It accepts any refusal or UNKNOWN that is true, and its clock stops jumping before it judges. Only the real minute that each client has remains.
It passed 100 seeds under `-race` on two crowded cores, the slowest in 19 s; 600 on one core; and 160 while the process was stopped again and again, for up to 3.3 s.

The review that found it also ran 114,000 random commands against a model, over TLS and plain, in both versions of the protocol: money, MULTI, WATCH, scripts and values of up to 500 KB, pipelined, by one client and by two on the same accounts.
Meanwhile two leaders died in a row, gateways were stopped and killed, and entry points were cut off past the deadline. Connections ended with QUIT, or were half closed early or late.
Each of 2,718 histories, and the state that it left, fitted the model: nothing ran that had been refused, or that had no reply at an orderly close. Another 21 had too many unknown outcomes to be judged.
