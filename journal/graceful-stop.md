# Stopping on purpose

A crash may cost two seconds. A restart that was planned should cost nothing, and twenty in a row must not add up to an outage.

## The next process must wait for more than a start

The obvious loop stops a log, starts it, and goes on once it answers. On the demo, with each log away for 1.7 s, `holdout status` said in turn:

    4 of 5 sites voting; 3 of 5; 2 of 5; 1 of 5; NOT WRITABLE: ash was voted out, and cannot lead

Every process was up at the end. A site is voted out in 1.5 s, and needs 5 s of health to return, so the loop outran the cluster's healing.

`holdout safe-to-stop` could ask only whether the cluster would survive this one stop. That says yes at five, four, three and two voters,
and so lets the same loop run down to one. It therefore asks that **all else is back** too. The price is that a site that is really dead
must be named with `--ignore`: from outside it looks just like one that is slow to start. A process is also asked itself whether it is a
suspect, since after a restart of 0.2 s the leader may still hold its last answer from before.

## A store says that it is going

The leader takes 200 ms to miss a store, and a gateway then has to ask again. A stopping store now reports that it is not serving, and
answers for 300 ms more. The worst waits at nyc when a store of the leader's site was stopped and started at once, in three tries
(`holdout bench --accounts 10000 --writes 1500 --reads 4500 --duration 4s`, on a busy 32-core machine):

| | writes, ms | reads, ms |
|---|---|---|
| it just stops | 202, 176, 175 | 194, 295, 292 |
| it tells the logs first | 100, 84, 76 | 89, 52, 82 |

We first compared them with stores that stay away for 3 s, and saw no gain: 0.23 s with it, and 0.21 s without. An absence that long also moves the lead.

## A gateway's close could destroy replies

It already answered all that it had read, and swallowed input for 200 ms before it closed. But a pipelining client that is slower than that
sends again, draws a reset, and loses whatever was still in the gateway's socket. Now the gateway closes only when the client has, or has
been quiet for 200 ms with every byte acknowledged (`SIOCOUTQ`), or after 3 s. Waiting for the client's close alone would make every stop take
the full 3 s, since pools keep idle connections.

A command that was sent and not read is not run, and gets no reply. Answering those with `UNAVAILABLE` would never end under load.
The drill's load sends them again, and counts them as lost attempts, not as errors.

## The drills

`holdout drill maintenance/rolling-restart`, `-reboot`, and each with `-of-3` and `-of-2`: every process in turn. One run each, at 2,000 writes
and 6,000 reads a second on a busy 32-core machine. No client got an error, and never were two sites out at once. The worst waits, in seconds:

| sites | away for | log | store | witness | another entry point's gateway |
|---|---|---|---|---|---|
| 5 | no time | 0.21 | 0.10 | 0.09 | 0.09 |
| 5 | 3 s | 0.20 | 0.18 | 0.09 | 0.08 |
| 3 | no time | 0.24 | 0.12 | 0.22 | 0.11 |
| 3 | 3 s | 0.23 | 0.23 | 0.10 | 0.13 |
| 2 | no time | 0.90 | 0.12 | 0.11 | 0.11 |
| 2 | 3 s | 1.46 | 0.27 | 0.13 | 0.12 |

At two sites a log's stop misses half a second, by choice: writes wait for it rather than go on with one copy. A drain avoids that.

In those runs the lead had often moved before its site's stores had their turn, so the drills now begin with one of them. With that, all six ran
again on an 8-core virtual machine at 3,000 writes and 12,000 reads a second, three at a time, and met every aim: 0.5 s, or 2 s for a log of two.

## Formats

Folders and connections had versions. A log's file or entry of another version failed to decode, and such a file was then set aside as
damaged. All versions are now in [one package](../internal/format/format.go), and a mismatch is its own error. A witness's state and a store's
database have none of their own, since nothing opens them before the folder's is checked.

Index: running it, and changing it | restarting every process without an error or an outage
