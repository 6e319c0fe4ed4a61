# The load generator

## The problem
It must offer 750,000 requests a second on the machine that also runs five copies, and check every answer. Recording a history
and searching it afterwards does not scale to five minutes of that.

## Checking as it goes
For each account it keeps the gains and losses that are *sure* (acknowledged) and *possible* (sent, and not refused). Those bound what
any request can have seen between its sending and its answer, in constant time and 48 bytes an account. On a quiet account the bounds are one
number, so a stale, lost or doubled write shows at the next touch, or else in the audit.

What this does not see: on a hot account the bounds are as wide as the money under way, and the accounts of one read are checked
singly, so a torn read can pass. Those need a history checker, which is what `Hooks.Attempt` is for.

Only holds that are meant to expire have an `EX`. If the others had one, a long outage could expire them, and every hold's return would have to count
as possible from the start. The expiring ones are followed by a `LOOKUP`, which is extra to the rate and not timed.

## What it costs
40M accounts, 150k transfers and 600k reads a second (no holds), on four cores, against a throw-away server that answers at once from an array.
CPU is the difference between a run of 21 s and one of 1 s. The machine was overloaded (load average 60 to 80 on 32 cores) and each was run once,
so the figures are rough, and some of the change may be noise.

| | cores | p99 wait | peak memory |
|---|---|---|---|
| send whatever is due; 25k/s a connection | 3.2 | 16 ms | 2.6 GiB |
| at most one write each 500 µs; 50k/s a connection | 1.25 | 2.3 ms | 1.8 GiB |

The wrong guess was that Go's timers would batch for us at a millisecond. The first version spent 45% of its CPU in the kernel, which suggests
that in a busy process they do not. Spacing adds up to 500 µs to a wait. It is counted, and each report says how long requests waited before they were sent.
Against that instant server the median wait was 0.6 ms, which is the generator's share of any figure at this load.

## Ordinary clients
Deep pipelines that wait for the gateway's deadline hid what an application's servers do: they hold tens of thousands of connections, time out, close and send again. Those are now the default.

- **Giving up is optional, and off.** Clients that never give up make every outage a backlog, which drains only as fast as there is room to spare: 30 s at 80% of the capacity takes two minutes.
  That is the clients' doing, so the rows on overload use `--give-up 2s`. A payment that is given up after nothing but UNAVAILABLE is booked as never made, so the audit tests that promise.
- **A SET that timed out may take effect after later ones.** Each value names its key and version, and only the versions that had an unanswered attempt may come back.
- **A repeat of an old id hides the loss of its write**, by making it again. The test that plants a lost write found that out. Ids are now repeated only after 10 s, when the checker has looked them up.
- **One source address is not enough.** With 19,000 connections to one port, `connect` took 27% of the generator's CPU in its search for a free port. On loopback each hundred connections now have an address of their own,
  which also lets a gateway tell the servers apart.
- **A goroutine for each connection was the first design.** The load levelled off at 220,000 to 280,000 a second with a quarter of the 32 cores idle, and clients saw latencies well above those that the gateways measured.
  We took Go's single poller for the cause, and gave each pool an epoll set of its own. That did not raise the limit: the whole machine carried 250,000 to 280,000 afterwards, as many cores were idle. [The cause](rounds.md#why-one-machine-stopped-at-270000) was the number of connections.

Index: how it is tested | offering the peak, and checking every answer
