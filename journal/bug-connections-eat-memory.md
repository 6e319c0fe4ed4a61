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

## The attempt to break it

Nobody but its author has attacked it yet.

An independent review read what a connection can still keep, and found four holes. Each is fixed, with a test that fails without the fix.

| hole | fix | test |
|---|---|---|
| A reply of 200 short items was charged 13 KB, and could keep all of the message that brought it, however large. It was large to the outbox, which goes by memory, and small to the rule that copies, which went by text. Others kept twice their charge | One rule: a reply that waits unrendered is copied unless the rest of its message is under an eighth of its charge | `TestAReplyThatWaitsKeepsLittleMoreThanItIsCharged` |
| A large reply that its client did not take also kept a buffer of its own size, up to 64 KiB | The buffer is charged | `TestTheBufferOfAReplyThatIsBeingWrittenIsCharged` |
| A connection that was held back kept the long list that it had borrowed: 167 KiB in all | It gives the list back before it waits: 65 KiB, with the test's own side | `TestAConnectionThatIsHeldBackKeepsNoListFromItsLastBurst` |
| With over 3.4 GiB in use, the heap's limit rose past the machine's 4 GiB | It stops at 15/16 of the machine | `TestTheHeapsLimitLeavesRoomForWhatIsInUse` |

They cost one more copy of most replies of over 8 KiB that share a message.

**The sum.** The limits come to 2,368 MiB with their reserves. Unread replies can keep about a third more than their charge, as room in their buffers, which is 340 MiB. 20,000 connections of 60 KiB are 1,172. That is 3.8 GiB if all are full at once.
It is arithmetic: no attack has filled them all. It leaves out the kernel's buffers for sockets, and the spare places in a queue of requests, which shrinks only once seven eighths are empty.

The cap on connections leaves room for the 9,000 that [the guide's gateways](../docs/capacity.md#the-peak-from-ordinary-clients) carried. Behind a balancer, which is one host, a gateway of 4 GiB takes 13,332. That is a little under the 13,500 that it would have if one of three died, and [the guide](../docs/gateways.md#a-tcp-balancer) now gives the number.
