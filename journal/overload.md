# Overload, and clients that time out

[Windows of bytes](one-flow-control.md) have since replaced the window of commands.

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
  It helped only where the queue was at the gate, and has since been removed.

## The storm that did not end
With timeouts of 100 ms and no backoff, four of nine gateways never recovered from a failover at the peak. We reproduced that on a machine of 8 cores, with the demo on four of them (`taskset`), and one gateway and its clients on the others.
The leader's site was cut off under 55,000 requests a second on 14,000 connections. Three loops sustained the storm, and the load generator added a fourth.

1. **Reconnects took the cores that the answers needed.** After an outage the clients have a backlog, so every connection is busy, and the latency is their number divided by the rate. Once that is over the timeout, they reconnect, which lowers the rate.
   All of this delay was in the scheduler's run queues, where no command could be refused. Now input waits in its socket until [a round](rounds.md) takes it, and a round lets in only a few new connections. Timeouts then shed connections until the rest are answered in time.
2. **The listener's backlog was a standing queue.** A client takes a connection in it for usable, and times out before its command is read. Limiting the arrivals made this worse than before: reads fell to 3,000 a second, nearly all connections being dead when they were accepted.
   With a short backlog, the kernel ignores the surplus, and those clients back off for a second.
3. **So was the queue for TLS handshakes**, which is why it is now served newest first. Nobody had tried the storm with TLS, and it was far worse.
4. **The clients searched for free ports.** On separate machines they all dialled from one address, and in a storm `connect` took up to six of the eight cores that they shared with their gateway. Real clients are on hundreds of machines.
   We take this from the generator's CPU, which fell from 5 cores to 2 in the same outage once it dialled from many loopback addresses. It probably had a part in the four gateways of the first runs, so not all of the gain is the gateway's.

Each row below ran once on each of two such machines, with the same generator, which dialled from many addresses.

| gateway | what came of the failover |
|---|---|
| as it was | One machine was calm 1.3 s after writes resumed. The other never was: 360,000 timeouts, and 9 s behind. |
| 32 arrivals a round, backlog 128 | The pools could not even open in time: each burst of connections waited out a second. |
| 32 a round, backlog 511, and no refusals ahead of the timeout | Calm after 0.3 and 1.8 s, with 9,000 and 15,000 timeouts. In a second pair of runs, after 1.6 and 3.3 s. |
| as it was, with TLS | 7,000 and 10,000 of the 55,000 a second were answered, from the start. |
| with TLS, 32 handshakes a round | 38,000 and 45,000. |
| with TLS, 4 a round | All, but up to 1.3 s late, and calm on one machine only, after 6.9 s. |

On nine gateways at the peak, a fixed 32 still left six of them in a lasting storm, at over 77,000 timeouts each. So a round that is late now lets in fewer. That comparison was spoilt by the search for ports, and we did not repeat it without.

- **Refusing just before the clients' timeout** did not help in any run, with or without the rounds, so it went. No outage causes an early refusal now. Narrowing the windows for clients that time out stays, since thin links need it.
- **A backlog that is always short** lets one host's burst of 4,000 connections cost the others a second. So it is short only in a storm.
- **Telling a storm by its timeouts alone** missed the worst case. A gateway that was always short of cores let in one connection a round, and the commands of the 4,096 behind it timed out unread, for 15 s.
  It now looks at the length of the queue itself, and lets in eight at the least. The same load then had no timeout.
- **What the refusals were worth on a thin link** (`MBIT=4 bench/overload thin:40000:100ms`, on a shared machine): with them 2,000 writes a second and almost no reads were answered. Without them it was 2,000 to 4,000 writes and 4,000 reads, but clients timed out and reconnected 400,000 times and not 230,000.

### Earlier results
On the 32-core machine at 214,000 requests a second, a failover was calm after 6.9 s with a timeout of 1 s, and after 3.2 s with 250 ms. With 100 ms there was a storm from the start.
Neither 30 s without service nor a burst of 10 s was calm 10 s later. Those have not been run again there.

The first runs on separate machines were on sixteen machines of 8 cores without TLS, where a write's p99 was 60 to 70 ms over the floor without any fault.
After a failover with a timeout of 1 s, two of nine gateways were not calm for 10 s. With 250 ms, six took 4.6 to 9.3 s or more. With 100 ms, four stayed in the storm, and fell up to 14 s behind.
With TLS, 40 million accounts and twelve gateways, a write's p99 was 143 to 206 ms over the floor, and 929 at one gateway. A host that took two cores from one of the leader's stores had its part in that.

## Considered and not built
- **Joining a read to a fetch that has left.** It could miss a write that was acknowledged before the read arrived.
- **Treating every end of input as a departure.** `printf ... | nc` closes its side at once and waits for the replies. A client that gives up has waited first, and that pause tells them apart.

## Spilling reads
The store says when it is full, and the leader picks another site for a whole read, at random, with a share that rises while any of its stores is full. Moving partitions instead would have sent the writes' fetches on the detour too.
It is tested against a model of stores with a fixed capacity. We have not measured it on real stores, because in no run here were they the limit.

## Results before the delay controller

These runs were made before [admission was rebuilt](bug-overload-never-ends.md) and [the windows were steadied](bug-windows-starve-a-gateway.md).

The clients retry without a pause, every answer is checked, and each figure is from one run. *Calm* means a p99 within 50 ms of the floor, for reads and writes, in every quarter second for 2 s.
Where clients give up, they do so after 2 s, and never on a write that may have taken effect.

### The whole peak, on separate machines

Sixteen virtual machines with AMD EPYC cores, the demo's round trips and 2.7 million accounts. The first leader's log had 8 cores, and its stores 4 each. The site that took over had one machine of 8, and the others one of 4.
Nine machines of 8 cores each ran one gateway and a ninth of the load, which kept them a little over half busy. Together they carried at most 1.5 million requests a second.

    holdout bench --gateway den=127.0.0.1:6379 --prefix s1: --accounts 300000 --writes 16666 --reads 66666 \
        --connections 12000 --day 0 --backoff 0 --timeout 250ms

A site was lost by freezing its processes. Times count from when writes resumed, or from the end of the burst. Misses are in bold.

| trouble | what came of it | aim |
|---|---|---|
| the leader's site dies; timeout 1 s | Writes paused for 0.3 s, and the worst latency was 0.77 s. Seven gateways were calm within 1.1 s, and **two were not in 9 s**. | calm in 3 s |
| the same; 250 ms | Eight were calm within 2.1 s, and **one was not in 9 s**. The worst latency was 1.2 s. | |
| the same; 100 ms | Three were calm within 2.5 s. **The six at nyc and lax were not calm within 6 s**, since writes there went on timing out. Five of those caught up, and **one stayed 2 s behind with its writes** for the 10 s that the run went on. | |
| the same with TLS; 250 ms | **Calm after 2.9 to 5.4 s.** The worst latency was 2.0 s. | |
| the same with TLS; 100 ms | Three were calm after **3.3 to 6.5 s**, and **six not in 15 s**. Five of those caught up, and **one fell 10 s behind**. | |
| no service for 30 s; 500 ms, giving up | All were calm after 4.1 to 5.3 s. | calm in 10 s |
| three times the peak for 10 s; the same clients | All were calm after 3.5 to 5.5 s. | calm in 10 s |
| three times the capacity for 20 s; 1 s, giving up | 1.5 million a second were answered, as many as at half that load, and 99% of them within floor + 92 ms of their attempt. On a second set of machines it was 1.35 million, and floor + 207 ms. There was no election. The pools were the limit, so nothing was refused. | 90%, and floor + 250 ms |

Every payment that was sent was answered, but the clients that fell 10 s behind still had 66,000 requests to send when their run ended. All but the second run at three times the capacity were made before the backlog was [last changed](overload.md#the-storm-that-did-not-end).
Three things cause the misses of the failovers:

- **The new leader's site was too small.** From about four seconds after the failover, its writes' p99 lay around the bar at every gateway, while reads were 10 to 20 ms over their floor. So most gateways that were calm did not stay so.
- **A timeout of 100 ms is under the p99 of a write.** With the new leader, the floor is 74 ms at nyc and 70 at lax. The gateway that stayed behind was on a host that took most of a core away.
- **With TLS, a pool loses all its connections in the outage**, and a gateway of 8 cores makes about 2,400 new ones a second beside its work. A timeout that outlasts a failover avoids this.

### One gateway that is short of cores

The demo ran on four cores of a machine, and den's gateway with its clients on the other four, which 55,000 requests a second on 14,000 connections kept two thirds busy or more. The timeout was 100 ms, and the leader's site was cut off.
The gateway from before [the rounds](rounds.md) and the present one ran alternately, three times each, under the same generator.

| | answered a second, over the 14 s | timeouts | worst latency | calm after writes resumed |
|---|---|---|---|---|
| before | 12,000 to 21,000 | 317,000 to 357,000 | 17 to 19 s, and growing | never |
| now | 54,000 to 55,000 | 20,000 to 42,000 | 0.7 to 3.0 s | after 1.3 s, after 2.0 s, and **once not in 10 s** |

### One machine of 32 cores

    bench/overload steady:600000:2s flap:214000:500ms

With five sites, the machine carries 299,000 requests a second of ordinary clients. [That limit](rounds.md#why-one-machine-stopped-at-270000) comes from the 17,500 connections that one process may open there, and not from the cores.
Offered twice as much, it answered 99% of those within floor + 54 ms of their attempt, with no election, and no gateway passed 240 MiB.

When the leader's links flapped every 3 s under 214,000 a second, the lead moved once, and every payment was answered within 0.43 s. At the whole peak on separate machines it was 1.1 s, and the aim is 99% in 2 s. Those two runs were made before the gateway worked in rounds.

Index: from a command to its reply | retry storms: five policies for shedding load, and a window that did harm
