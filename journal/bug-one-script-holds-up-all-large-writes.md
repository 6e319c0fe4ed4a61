# One script with many cursors holds up everybody's large writes

**Found by** an independent model that tried suspected bugs on the real programs.

**How it showed.** One POST paid 10,000 salaries, and a script then tried to refund 4,000 of them, each with AT and that leg's cursor. It failed for its budget, but only after about 10 s, in which the leader's memory grew by 400 MiB.
Another client's SET of 200 KB, and another's refund of that payroll, waited 8 to 9 s, in three runs of three. Small payments went on.

**Cause.** `engine.Missing` asks for the whole cited command once for each cursor, before anything is metered. Only the leader's 128 MiB for fetched values stop that, and all heavy work waits meanwhile.

**Still open.** No fix has been tried. A store now [reads a block once for all who cite it](bug-refunds-at-a-cursor-stop-all-writes.md), but it still sends a copy to each. The times above are from before that change. The likely fix fetches a cited command once, and bounds a script's cursors.

**Test.** `TestAScriptFetchesACommandOnceForAllItsCursors` is expected to fail. It counts the bytes: 100 cursors fetch the payroll 100 times.

Index: availability | a script fetches a cited command once for each of its cursors; open
