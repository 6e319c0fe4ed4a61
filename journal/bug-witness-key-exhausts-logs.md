# A key or a login took a process's memory and descriptors

**How it showed.** In the case witness-key-exhausts-logs, one frame of 30 MB grew a log by 1.4 GB, and eight that never ended grew another by 2.7 GB. In the case monitor-exhausts-descriptors, a monitor's idle connections ended the leader with "too many open files".

**The cause.** Only strangers were counted. Whoever had proved a name could open any number of connections, each with a frame of 256 MiB.

**The fix.** Each is bounded by its role, before it is read.

| who | bound |
|---|---|
| any process, on each lane | 16 connections, and one of them in the middle of a frame ([calls.go](../internal/net/transport/calls.go)) |
| a witness's frames | 16 KiB |
| a gateway's and a store's | 16 KiB, 8 MiB or 80 MiB, by lane. Their lists are bounded before they are decoded |
| a gateway at the leader | one large batch on each lane in the inbox, and a quarter of the heavy queue |
| a gateway at a store | 128 MiB of waiting fetches |
| a store's request for a copy | 16 KiB |
| a login at an admin address | 32 connections outside the lobby, and 250 requests a second. An admin has 256, and any rate |
| a lobby | a quarter of the process's descriptors |
| refused frames | one line in the log a second |

**The tests.** `calls_test.go` in `transport`, `listen_test.go` in `operator/admin`, `TestAShortFrameCannotHaveAHugeListDecoded`, `TestAConnectionHasOneLargeInputInAnInbox`, `TestOneGatewayCannotFillTheHeavyQueue`, `TestOneAskerCannotQueueWithoutLimit` and `TestALimiterLeavesMostDescriptorsAlone`. Both cases hold.

**What it cost.** With fewer than 19,456 descriptors, a lobby is smaller than it was. A gateway's or a store's key can still make a process hold several hundred megabytes, as an honest one can, and can keep cores busy.
With 40 unfinished frames of the largest size from each, the leader peaked at 470 MB and then at 730, and writes went on.

## The attempt to break it

An independent review compared what honest gateways, stores and witnesses send on each lane with these sizes, and found nothing that passes them. A read of 63 MiB, [the largest commands](bug-gateway-key-bricks.md#the-attempt-to-break-it),
and backups and scrubs [beside 1.0.0](bug-admin-proof-outlives-cure.md#the-attempt-to-break-it) had no frame refused, and no operator's command met the limits of the admin address.
Over TLS, a new store copied its share of 60 values of 1 MiB. Fifty viewers on one monitor's login got all their pages and statuses. Only `/metrics` refused some, by its older limit of four at once.
The new tests of `transport` and `lobby` passed 24 and 5 times under the race detector, sharing one core.

Index: security | bounds on connections and bytes, by role
