# The p99 of a window stopped at 4,277 ms

Index: how it is tested | the load counted every wait over 4 s in one class, and reported that class's end

**How it showed.** A model that read the reports of trials saw the same p99, 4,277 ms, for windows in which requests had waited far longer. So a stall of a minute read as one of four seconds.

**The cause.** The load counts each quarter of a second's latencies in classes that are 4% apart. There were 194 of them, and the last took everything above. The report then said "at most" of that class's end. Requests that were given up were counted there too.
The oracle's timeline made the same mistake at 120 s, though a drill's clients wait for three minutes.

**The fix.** The load's classes now reach as far as the longest latency. A window in which over 1% of the requests were given up is called unbounded. A quantile in the timeline's last class is the worst wait.

**The tests.** `TestAWindowsP99HasNoCeiling`, `TestAWindowOfRequestsThatWereGivenUpNamesNoLatency` and `TestAQuantileBeyondTheLastClassIsNotTooLow` failed before the fix.

**The cost.** A few allocations for each quarter of a second. Calm runs store fewer classes than before. Earlier recordings are still read, and keep their ceiling.
