# A pipeline of EXPIREs on uneven values was refused

**Who found it, and how it showed.** An independent model testing the core sent 20,000 EXPIREs, where one value in 50 has 20 KB and the rest 300 bytes. Thousands failed on an idle demo.

**Cause.** Each long value defers its command and all behind it, which are then paid for and sent again. That happens 400 times, and a high guess would cost as much.

**Attempts.** [Better guesses](bug-one-long-value-starves-payments.md) and [deadlines that start again](bug-bulk-load-meets-its-deadline.md) got 10,000 EXPIREs with rarer long values through.
This load was run twice afterwards, both times on a very busy machine. One pipeline succeeded in 110 s. Of the other, 11,200 commands failed after 46 s.

**Fix.** The refusals had [the same cause as those of APPENDs](bug-pipelined-appends-miss-deadlines.md), as far as we can tell: they came only on a busy machine, where a short stall counted as an outage.
The repeats are gone too. From format 8, the leader tells for each command that it takes back the length of any value that would defer it in its turn, and the gateway pays for that at once.
That length only raises the guess. It may be out of date, and taking it for the command's need would bring back the regression with APPENDs.

On the demo the script's five pipelines took 24 to 28 s each before, and 3 to 7 s afterwards.

**Cost.** The leader looks up the keys of the commands that it takes back, which it had fetched anyway. Payments are left out.

**Test.** `TestAPipelineOfEXPIREsIsNotSentAgainForEachLongValue`, which now runs a real gateway and engine instead of the guess alone.

Index: availability | each long value has the whole pipeline sent again
