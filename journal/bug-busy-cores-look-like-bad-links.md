# On saturated cores, status blamed the links

## How it showed

When `check/run` saturated its machine, ten stories failed with no wrong answer. Most had five voters and stayed at a "can lose" of 0 to 3, and one lost a voter.

## The wrong guess

We assumed that the servers took their own slowness for packet loss. The code supports that reading: any probe that is answered 300 ms late counts as lost, even if the host at either end was not running meanwhile.
The fix would have been to excuse more late answers, and so to raise "can lose" in more cases. That is the dangerous direction, so we first looked for a control.

## The experiment

Five sites and three entry points ran on two cores, beside four busy loops and `holdout bench --pipeline --writes 60000 --reads 200000`, which is many times what those cores carry. We read the status every 5 s.

| how the processes reach each other | readings | not writable | "can lose" in the others |
|---|--:|--:|---|
| through the demo's link simulator, in two runs | 18 | 8 | always 0 |
| directly over loopback, with no demo | 8 | 0 | 4, and once 3 |
| through the simulator at `nice -20` | 8 | 0 | 4, and twice 2 |
| through the simulator at `nice -15`, in two runs | 16 | 0 | 4 in twelve readings, and otherwise 2 or 3 |

The servers were at least as starved in the last three rows as in the first. So their own slowness is the smaller cause.

## The cause

Every link of the demo, and so of `check/run`, passes through one process, which delays the bytes as a network would. On a small machine it has one thread for all links. The kernel gives that thread the same share as any other,
so on saturated cores it falls behind, and a probe waits behind the traffic of every other link. The links really were late, and status was right to say so.

## The fix

The demo asks the kernel for a high priority, and starts the servers at its former one. The voting code and the stories are unchanged.

Starting the servers at a low priority would need no privilege. We did not choose it, because they would then give way to everything else on the machine, the load generator included.

## What is left

Only root may raise a priority, unless `RLIMIT_NICE` allows it. Another user's demo behaves as before on saturated cores. Real clusters have no simulator.

The second row shows that starvation alone can still lower "can lose" for a moment. It errs on the safe side, and we left it.

Index: availability | why status blamed the links on saturated cores, and why it was right
