# Removing the code that served a running release 1.0.0

*Formats 5 to 7 [no longer run](two-running-formats.md). Their data is still read.*

**The problem.** Release 1.1.0 fixed several bugs without waiting for format 6, so it had to run beside processes of 1.0.0 that could not read the new fields.
That left special cases on the path of every message. Each new field in those messages had to be placed so that the special cases still worked.

**The decision.** An upgrade now passes through 1.1.0. Everything that reads stored data stays, so the data directories and backups of 1.0.0 still open.

| removed | what it did | its test |
|---|---|---|
| `SendWithTail` and `wire.Tail` | cut the committed position off the end of a message for a peer of 1.0.0 | `TestATailGoesOnlyOnAConnectionThatALaterReleaseHasWelcomed` and `TestWithoutItsTailAMessageIsOfTheFirstFormat` were removed with it |
| the second dial | matched the text of a refusal, and called again without the name of the backup | `TestARestoredClusterStillCallsAnEarlierRelease` was removed with it |
| the gateway's exception for a leader that shows no position | followed a log of 1.0.0, which could not show that it held what the gateway had answered | `TestOnlyALeaderOfTheFirstReleaseNeedShowNothing` became `TestALeaderThatShowsNothingIsNotFollowed`, which allows no exception |
| the operator's proof that was not tied to a connection | let the commands of 1.0.0 log in | `TestAProofThatWasOverheardIsVoidAfterTheCure` became `TestAProofThatWasOverheardIsVoid`, which demands a refusal in every format |
| a store's shorter offer and shorter digest | left out its checkpoints, and when its copies were made, for an asker of 1.0.0 | `TestNoPastIsOfferedToTheFirstRelease` was removed with it, and `TestACopySaysWhenItWasMade` now demands the full answer in every format |

The proof's row also closes a weakness. The commands sent that proof in every request, where a machine that had been broken into could keep it.

**What looks removable and is not.** A cluster can run 1.1.0 and still be in format 5, and 1.1.0 decides from small signs whether its peer is 1.0.0. This release must go on giving those signs:

- the pulse before a welcome, without which 1.1.0 cuts the committed positions from what it sends (`TestInTheFirstFormatAPulseComesBeforeTheWelcome`);
- `wire.HoldsNone`, without which a gateway of 1.1.0 follows a leader without proof;
- the flags by which a scrub and a rebuild ask a store of 1.1.0 for its full answer;
- the word "successor" in the name of a replacement authority.

They can go when a cluster in format 5 no longer has to be upgraded while it runs.

Index: running it, and changing it | the code that served a running 1.0.0 is gone, and which signs 1.1.0 still needs
