# One batch stopped the last site for good

**How it showed.** In the case gateway-key-bricks, a gateway's key sent 260 GETs of a value of 1 MiB. The entry was committed, and could never be fed to a store, even after a restart.

**The cause.** The engine bounded each command, and left the batch to the gateway. The transport dropped the oversized frame without a word.

**The fix.** The leader bounds all that goes into an entry ([engine.go](../internal/engine/engine.go)).

- Once a batch has put 48 MiB into the log, or has done as much work that was undone, the rest of its commands get `UNAVAILABLE`.
- A batch with too many commands, keys or items, or with a value of over 1 MiB, is not decoded.
- Three slower ways to the same entry are closed too: a stream that never confirms and so piles up stops in its record, the dropping of all its replies at once, and a sweep of many such streams.
- A frame that is too large to send is logged as an error.

**The tests.** `TestNoBatchMakesAnEntryTooLargeToSend`, `TestABatchBeyondItsLimitsIsNotDecoded`, `TestWorkThatIsUndoneCountsAgainstABatchToo`, `TestAStreamThatConfirmsNothingStandsStill` and `TestASweepForgetsOnlySoManyRepliesAtOnce` in `engine`; `TestAFrameThatIsTooLargeIsNotDroppedInSilence` in `transport`. The case holds.

**What it cost.** One more pass over each command when it is decoded, which was not measured. By its prices an honest gateway reaches none of the limits. Ten such batches at once still took the leader of five sites to 1.3 GB, and delayed a write by 3.7 s. An oversized entry that 1.0.0 has already committed is not cured.

## The attempt to break it

An independent review looked for a legal command that the leader's bounds would refuse. It compared each bound with the gateway's prices and windows, and found none.
It sent a demo commands of 10,000 keys or legs with names of 1 KiB, scripts that declare as many, a MULTI that echoes 60 MiB, and pipelines of SETRANGE and COPY of 1 MiB. None met these bounds, and no frame was refused.
`TestNoBatchMakesAnEntryTooLargeToSend` fails without the bound.

Index: security | an entry too large for any frame
