# A stranger's flood of connections

**How it showed.** In the case stranger-flood, one host with no login opened and dropped connections. A gateway grew to 2.9 GB in 30 s, and 53 of 55 logins from another host failed.
Trying the other doors found two more: pipelined `/healthz` requests on 500 connections cost the leader its term, and replayed TLS hellos at its peer port tripled the latency of writes.

**The cause.** A connection that the lobby had closed still queued for a handshake. The kernel's backlog is first come, first served, and dropped everybody's SYNs once the flood had filled it. And the lobby bounded how many strangers were in, but not how fast they came and went.

**The fix.** Nothing queues for a stranger but the lobby.

- A closed guest ends at once, and a host has at most eight in the queue for handshakes. With keys, a gateway accepts without waiting for its rounds.
- While the backlog stands, a socket filter has the kernel drop the SYNs of the hosts that fill it, 200 ms at a time. That is on Linux only.
- A guest that has had a handshake and proves nothing keeps its seat for 500 ms, so strangers get about 1,000 handshakes a second at a door.
- At an admin address, a stranger's connection gets four answers a second.

**The tests.** `TestOneHostCannotFillTheQueueBehindTheLimiter`, `TestStrangersGetOnlySoManyHandshakes`, `TestOnlyTheHostThatKeepsTheBacklogLongIsShunned` and `TestTheKernelIgnoresOnlyAShunnedHostsAttempts` in `lobby`; `TestOnlyAnAdminsRequestsAreNotPaced` in `operator/admin`.
The case now has 0 of 51 logins fail, and the gateway stays under 240 MB. Under 40,000 to 60,000 attempts a second at each of the three doors, and under the floods of hellos, logins and probes, none of 110 handshakes from another host failed, and there was no election.

**What it cost.** A host that opens more than about 6,000 connections faster than they are accepted has some wait a second. Clients behind the flooder's own address suffer with it.

**What did not work.** Ending closed guests was not enough: 1 to 3 logins in 55 still timed out. They were stuck in `connect`, their SYNs dropped several times in a row. Accepting without pause did not cure that either, since the flood was as fast as the gateway.

## The attempt to break it

An independent review asked what the bounds do to an honest host, such as a balancer, that connects thousands of clients at once. They logged in over TLS, and tried again 10 ms after a failure. The cluster and the clients shared four busy cores.

| clients | before the fix | after it |
|---|---|---|
| 3,000 | all in after 1.0 s | all in after 1.3 s, each at its first try |
| 9,000 | 1,153 in after a minute | all in after 6.3 s, or 4.6 s with a timeout of 1 s |

So the old code had the flood's bug with honest clients too. With 1,024 and 4,096 descriptors, both filled the gateway to its limit within 1.4 s. It found no hole. IPv6 was not tried.

Index: security | one host with no login took a gateway's memory, and kept others out
