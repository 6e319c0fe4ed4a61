# One script with many cursors held up everybody's large writes

**Found by** an independent model that tried suspected bugs on the real programs.

**How it showed.** One POST paid 10,000 salaries, and a script then tried to refund 4,000 of them, each with AT and that leg's cursor. It failed for its budget, but only after about 10 s, in which the leader's memory grew by 400 MiB.
Another client's SET of 200 KB, and another's refund of that payroll, waited 8 to 9 s, in three runs of three. Small payments went on.

**Cause.** `engine.Missing` asked for the whole cited command once for each cursor, before anything was metered. Only the leader's 128 MiB for fetched values stopped that, and all heavy work waited meanwhile.

**Fix.** `reach.Citations` goes through all cursors of a command in order, also across the parts of a MULTI. Only the lowest asks for a whole command at once. Each other asks for up to 512 bytes, and so gets a short command or the length of a long one. A long one is then fetched for its lowest cursor, and serves all that it covers.
The long commands of one script or MULTI may come to 64 MiB, as the originals of a MULTI always could. A refund that cites one beyond that gets ERR.

| option | |
|---|---|
| the store names the command's first posting, and the leader asks for that | Needs no guess, but needs a format, so it would not help before `finish-upgrade`. Not built |
| divide the limit among a script's cursors | A script that declares many cursors and uses one would fail. Not built |
| **share by length and nearness** | Cursors that follow a long command which is on its way, and give the same length, wait for it. A wrong guess costs a round of fetches or a copy, and never an answer. Chosen |

**What was guessed wrongly.** The first version took a posting to be at least 16 bytes. With short names it is about 5, and six payrolls were fetched 22 times.

**Result.** Beside the same script, the other client's SET waited at most 0.14 s and its refund 0.10 s, in one run on three cores. Without cursors those were 0.05 and 0.07 s. The leader's peak memory was 311 MiB, and 307 without.

**Cost.** One more round of fetches for a script or a MULTI with several cursors, if one after the lowest cites a command of over 512 bytes.

**Tests.** `TestAScriptFetchesACommandOnceForAllItsCursors`, `TestAMULTIOfScriptsAndRefundsSharesItsFetchesOfLongCommands` and `TestAScriptFetchesNoMoreOriginalsThanAMULTIMayRead`.

Index: availability | a script fetched a cited command once for each of its cursors
