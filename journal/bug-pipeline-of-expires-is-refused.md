# A pipeline of EXPIREs on uneven values can still be refused

**Open.** No answer is wrong.

**Who found it, and how it showed.** An independent model testing the core sent 20,000 EXPIREs, where one value in 50 has 20 KB and the rest 300 bytes. Thousands failed on an idle demo.

**Cause.** Each long value defers its command and all behind it, which are then paid for and sent again. That happens 400 times, and a high guess would cost as much.

**Attempts.** [Better guesses](bug-one-long-value-starves-payments.md) and [deadlines that start again](bug-bulk-load-meets-its-deadline.md) got 10,000 EXPIREs with rarer long values through.
This load was run twice afterwards, both times on a very busy machine. One pipeline succeeded in 110 s. Of the other, 11,200 commands failed after 46 s.
We suspect, and have not shown, that a short stall counted as an outage, which ends the patience for the whole backlog.
The next thing to try is a leader that tells the needs of all the commands that it defers, and not only of the first.

**Test.** `TestAPipelineOfEXPIREsIsNotSentAgainForEachLongValue` is expected to fail. It shows the repeats, and not the refusals.
