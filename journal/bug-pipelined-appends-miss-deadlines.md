# An idle cluster fails a pipeline of APPENDs to one key

**Open.** No fix has been tried.

**Who found it.** An independent model testing clients.

**How it shows.** Of 3,000 equal APPENDs of 100 bytes on an idle demo, 1,229 and 1,085 failed in two runs. Since [the fix for one long value](bug-one-long-value-starves-payments.md) it is worse: 2,790 and 2,777 failed, some with UNKNOWN. With a key for each, none did.

**Cause.** `quote` gives each command what an equal one was last deferred for, and stores that in the request. The value has outgrown it when the command runs, so nearly every command is deferred, and all behind it are sent again. In the gateway's test rig, 1,000 APPENDs took 996 deferrals and 289,908 commands. Before that fix they took 9 and 7,016, and the failures probably came from the price of the growing value.

**What a fix would take.** The first thing to try is to look the remembered need up at each quote, and not to store it. That would only undo the worsening.

**Test.** `TestAPipelineOfEqualAPPENDsIsNotSentAgainForEachOfThem` is expected to fail. It shows the repeats, and not the refusals.
