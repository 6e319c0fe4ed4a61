# Clients took a gateway past its machine's memory

**How it showed.** An independent review filled all of a gateway's limits at once, from two hosts: 12,000 connections with an open MULTI of 48 KiB each, large MULTIs, and unread replies. The gateway grew to 4.6 GiB, where [the guide](../docs/capacity.md) gives it 4.

**Cause.** Three things were outside every limit.

- Each connection had 64 KiB free for a MULTI or half a command, and as much for half a line. After one pipeline of 1,500 PINGs an idle connection kept 392 KiB, in lists that never shrank.
- Only the limit on open files bounded the connections, and the unit for systemd sets that to a million.
- Go lets as much garbage gather as is in use.

**Fix.** Only 4 KiB of a connection are free. Up to 64 KiB it draws on a second shared limit, of 128 MiB, with the usual reserve for other hosts, and so does a long line. Long lists of requests are borrowed, and an idle queue shrinks after a second.
A gateway takes 5,000 connections for each GiB of its machine or container, and at least 20,000. Its heap has a soft limit of 3,400 MiB, which rises once nearly that much is in use.

With 17,500 connections over TLS, from six hosts, the same attack then peaked at 3.2 GiB.

**Tests.** `TestAConnectionKeepsLittleOutsideTheSharedLimits`, of which all four cases fail without the fix; `TestAHostThatStallsInModestCommandsKeepsNoOtherOut`, `TestConnectionsAreLimitedByTheMachinesMemory`, `TestTheHeapsLimitLeavesRoomForWhatIsInUse`.

**Cost.** A gateway on 4 GiB turns away the connection after 20,000, or after two thirds of that from one host. When the second limit is full, a command or MULTI of over 4 KiB gets UNAVAILABLE, and an inline command of that size closes its connection.
The cost in speed was not measured.

**What the limits do not show.** An unread reply can keep twice what it is charged. If nearly all did, beside everything else at once, the sum would pass 4 GiB. No attack has made them do so.

## The attempt to break it

Nobody but its author has attacked it yet.
