# An idle cluster fails a pipeline of APPENDs to one key

**Open.** A regression that made it worse is fixed.

**Who found it.** An independent model testing clients.

**How it shows.** Of 3,000 equal APPENDs of 100 bytes on an idle demo, 1,229 and 1,085 failed in two runs. [The fix for one long value](bug-one-long-value-starves-payments.md), commit 2ba62ea3, made it worse: 2,790 and 2,777 failed, some with UNKNOWN. With a key for each, none did.

**Cause of the regression.** `quote` gave each command what an equal one was last deferred for, and the request kept that. The value had outgrown it when the command ran, so nearly every command was deferred, and all behind it were sent again. In the gateway's test rig, 1,000 APPENDs took 996 deferrals and 289,908 commands. Before that fix they took 9 and 7,016, and the failures probably came from the price of the growing value.

**Its fix.** Each quote looks the remembered need up again. With that alone 1,856 failed, and 1,447 at ef9ce5b. The gateway also took the integer that APPEND returns for a sign of a short value, and now takes it as the value's length.
With both, none failed in one run and 1,658 in another. On busy cores 1,846 failed, and 2,347 at ef9ce5b.

**What is still open.** Each APPEND fetches the whole value and pays for it, so these 3,000 cost 450 MB. That is the likely cause of the remaining failures. A fix would have to append without that fetch.

**Tests.** `TestAPipelineOfEqualAPPENDsIsNotSentAgainForEachOfThem` covers the regression. `TestAnAPPENDCostsNoMoreThanWhatItAdds` is expected to fail. It shows the price, and not the refusals.
