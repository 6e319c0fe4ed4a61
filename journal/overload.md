# Overload, and clients that time out

The rules that came of this are in [overload.md](../docs/overload.md). Every run here is of `bench/overload`, whose clients retry without a pause.
Each figure is from a single run of about ten seconds on a virtual machine with AMD EPYC cores, so only large differences mean anything.

## The problem
A gateway declared overload once its queue held 2.5 s of work, and then held it there. Clients that time out sooner had each request served several times, always too late.
The commands of a client that had closed its connection were carried out all the same, and the connection kept its place until then.
With 10,000 connections on a thin link and a timeout of 1 s, the old gateway turned retries away for having too many clients.

## The shape
The queue has to form at the gateway, since only there is a refusal certain. So each path has a window that follows the delay, as in FAST TCP, and a queue stands before it.
What queues is connections, not commands. That is what lets the queue be served in any order without disturbing the order within a connection.

## Which command goes next, and when the rest are refused
Five policies were built. The commit "gateway: a stale queue is served newest first, and refused after a fixed wait" removes four of them, and its parent chooses with `HOLDOUT_SHEDDING`.
In the first table one entry point has links of 4 Mbit/s, and is offered 8,000 writes and 32,000 reads a second on 4,000 connections (`thin`, on 8 cores).
The cells give thousands of writes + reads a second that reached a client who was still waiting.

| policy | timeout 1 s | 250 ms | 100 ms | refusals in the run at 1 s | p99 of a write's attempt at 1 s |
|---|---|---|---|---|---|
| no window | 3 + 15 | 0 + 15 | 0 + 3 | 0 | 428 ms |
| oldest first, refused after 150 ms | 4 + 8 | 2 + 6 | 0 + 1 | 72,000 | 414 ms |
| **newest first, refused after 150 ms** | 5 + 8 | 4 + 7 | 3 + 3 | 141,000 | 360 ms |
| newest first, refused after up to 750 ms | 4 + 10 | 4 + 7 | 2 + 2 | 22,000 | 921 ms |
| refused at once | 3 + 14 | 2 + 14 | 1 + 1 | 774,000 | 413 ms |

Newest first is the only one that keeps payments flowing at every timeout, so we kept it. Oldest first makes every command as old as the bound, which is fatal once the
bound and the latency add up to the timeout. Refusing at once costs five times the refusals, and payments lose their priority, because no queue shows that they are waiting.
The longer wait was meant to keep refusals under a tenth of the answers. It did, but with many hosts it also served commands that had waited most of a second.
A write takes about six times the bytes of a read, which is why the totals fall when writes go first.

## Wrong guesses
- **That a refusal is cheap.** For a client that does not pipeline, most of a command's cost is the kernel's, and a refusal pays all of that. The cheap thing is a connection that waits. So a refusal comes late on purpose.
- **That a window can find its floor by itself.** Ours raised the floor whenever it was at its least and the delay stayed high. On a thin link the reads took the writes' queue for a longer way, pushed harder,
  and did the same to the writes: attempts took 800 ms. A floor now rises only when the other path is not pressing, and only by as much as it takes to open the window.
- **That a lower delay target makes reads yield.** It does in a shared queue. A link that is shared evenly between connections gave them half, so they are now held to a quarter of the writes' window while both are overloaded.
- **That tight targets cost nothing.** With 45 ms for reads and 75 for writes, and everything on 8 saturated cores, the scheduler's delay alone exceeded them. The windows closed, refusals took the cores that this freed,
  and 17,000 to 46,000 requests a second were answered, against 123,000 with no window. The loss of a witness, which adds 36 ms to a read, closed them too. The targets are now 100 and 150 ms, and come down only while clients are timing out.
  Eight cores of another machine then answered 99,000, and refused nothing.
- **That clients would wait for their refusal.** With a timeout of 100 ms they close the connection first, and the reconnects are the overload. Hence the refusal that comes just before a host's timeout.
  It works where the queue is at the gate. Where the delay is in the cores' run queues, no command is at the gate to refuse, and the storm goes on: see [the results](../docs/overload.md#results).

## Considered and not built
- **Accepting connections slowly** in a storm, or capping their number, so that the kernel drops the surplus SYNs and those clients wait a second. It is the one lever that we see against a storm that fills the cores.
  It would also keep patient clients from connecting, and would give any client a way to do that to the others.
- **Joining a read to a fetch that has left.** It could miss a write that was acknowledged before the read arrived.
- **Treating every end of input as a departure.** `printf ... | nc` closes its side at once and waits for the replies. A client that gives up has waited first, and that pause tells them apart.

## Spilling reads
The store says when it is full, and the leader picks another site for a whole read, at random, with a share that rises while any of its stores is full. Moving partitions instead would have sent the writes' fetches on the detour too.
It is tested against a model of stores with a fixed capacity. We have not measured it on real stores, because in no run here were they the limit.
