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

**Cost.** A gateway on 4 GiB turns away the connection after 20,000, or after 15,000 from one host. When the second limit is full, a command or MULTI of over 4 KiB gets UNAVAILABLE, and an inline command of that size closes its connection.
The cost in speed was not measured.

## The attempt to break it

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

**The cap broke the guide's layout.** [Its gateways](earlier-capacity-runs.md#the-peak-from-ordinary-clients) carry 9,000 connections each, and so 13,500 once one of three has died. A balancer is one host, and got 13,332 on 4 GiB.
One host may now have three quarters of what the memory allows, 15,000. The total is still 20,000, so the sum above stands, and the reserve for other hosts falls from 6,666 to 5,000.
The tests are `TestTwoGatewaysTakeAllOfABalancersConnectionsAtThePeak` and `TestTheReserveOfConnectionsEndsWithTheMachinesMemory`. Each fails without its part of the fix.

**A second review** read those four fixes, and found no hole. The buffer's charge is part of what the sender owes, which only its writer gives back, whether the write succeeds or fails, and a connection ends only after that.
A chunk with a buffer is never light, so its writer always calls back. Every test of a whole gateway in the package checks at its stop that the accounts are zero.

It also ran an attack for 100 s, with 19,000 connections over TLS from eight hosts. Of them 600 read no replies (of 7 KB to 1 MB, and of 200 short items), 40 sent MULTIs of 12 MB, 160 sent large writes, and the rest left a MULTI of 48 KB open.
**The gateway's resident memory peaked at 3.17 GiB,** and it took a write at the end. It closed no connection for unread replies, so that limit was not passed. It lost the leader three times, on four cores that it shared with the cluster and the attacker.
A second run of 170 s had 900 that did not read, mostly of larger replies. That did fill the limit: the gateway closed 291 connections, **peaked at 3.15 GiB,** kept its leader, and took a write at the end.
The kernel had up to 2.6 GiB more in the buffers of all the machine's sockets. Linux limits those by the machine's memory (`tcp_mem`), and this one had 125 GiB. No machine of 4 GiB was tried.

A third review read the change to three quarters, and found no hole: the total is checked by itself at each accept, and a limit on open files keeps its third in reserve.

Index: replies | what each connection kept, and garbage, took a gateway to 4.6 GiB
