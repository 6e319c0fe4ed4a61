# A pipelined write ran twice after two leaders had died

**How it showed.** A review found it by reading, and one `INCR` then counted twice, both in a test and on real processes of release 1.1.0. Three things must come together:

1. A command of a pipeline is deferred, because it meets a longer value than it has paid for.
2. A later write of that connection has already left in the next batch, beside anybody's command of over 2 KiB.
3. Two leaders die while they have that batch.

A TRANSFER has an id, so it would not have paid twice. It could have run before the commands ahead of it, or after it had been answered UNAVAILABLE.

**Cause.** After a deferral the gateway takes back all that follows on that connection, and sends it anew. The copies that have already left are harmless,
because the leader defers them too, until a batch confirms that the gateway has heard of the deferral.
[The fix that spares a third leader](bug-getex-kills-leaders.md) withdraws the large command, and to do so it encoded the batch again with the confirmation of that moment.
So the old batch ended the deferral, and its old copy of the write ran as well as the new one.

**Options.**

| option | verdict |
|---|---|
| Note the confirmation when the batch is sent, and use it when a command is withdrawn | It cures the case. But a heavy batch is encoded outside the mutex, so the number at sending can be newer than the one in its frame |
| Note the confirmation that was encoded (commit cd3299e) | Right, but the other fields of the header, and all of an emptied batch, are still made afresh. The next field could bring the bug back |
| Keep the first message, and only ever replace its commands | Chosen. `batch.replaceCommands` cannot see the stream's present state. It costs a message header in memory for each unanswered batch |

**Other ways in which two copies could differ.**

- `Made` was renewed too. That did no harm, and the first value is as right, since every command had arrived by then.
- An emptied batch had a newer confirmation. The leader ends no deferral for an empty batch, and keeps that rule for gateways of 1.1.0.
- The first confirmation cannot make the leader refuse a batch for confirming too little. A gateway has at most 2,048 batches unanswered, and the leader allows 8,192.
- A command's bytes are never reused, its limit and chain are copied into the batch, and a refusal keeps the chain of the command that it replaces.

**Tests.** `TestWhatWasTakenBackDoesNotRunWhenALeaderIsSpared` plays the case, and fails without the fix.
`TestEachWriteRunsAsItsReplySaysWhateverBecomesOfItsBatch` runs a real gateway and engine through deferrals, lost and overtaken batches and replies, dying leaders and passing deadlines.
Each write must have run as its reply says, and in order. It runs 8 seeds, or as many as `SEEDS` says. Both tests come from commit cd3299e.

Index: replies | after two leaders had died, a pipelined write could run twice
