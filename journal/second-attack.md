# Attacking the cost rules from their documents

[Windows of bytes](one-flow-control.md) have since replaced the budgets.

## How it was done

The first attacks in the `neighbour` drill were written together with [the rules](costs.md) that answer them, so they could only find what those rules had thought of.
For the second round, a list of 23 attacks was written from the README, [the commands page](../docs/commands.md) and the client interface alone, before any of the code was read.
The code was then read, which ruled out some and sharpened others. Fourteen became the variants `crowds` and `tricks`.

| on the list | what became of it |
|---|---|
| Multiply each allowance of a connection by thousands of connections: the free small command, the free PINGs, the turn at a budget, INFO | `crowds` |
| Take memory and keep it: half-sent commands, headers without values, open MULTIs, WATCHes | `crowds`, and tests of the gateway |
| Take every connection; connect again and again | a test of the gateway, since the drill's one process has too few open files; `crowds` |
| Work that bytes do not measure: local commands in a MULTI, 10,000 cold accounts, a short CAPTURE of a hold with long names, reads near a deadline | `tricks`, with empty lines, which the parser suggested |
| Unread replies, large GETs on new connections, STRLEN and EXPIRE of large values, slow SCAN patterns, mass expiry | already in the drill |
| A million subscriptions, a huge client name, a pattern of 1 MiB | not run: the code bounds them |
| Large commands on the others' hot accounts; mass expiry of holds with long names | not run |

The drill had a blind spot too. Its ordinary clients keep their connections and send one small command at a time, so they never wait for a budget.
A client that was starved of a budget, of memory or of a connection would not have shown. The drill now has a visitor, on a host of its own,
which connects again and again, pipelines, and writes and reads values of 1 to 100 KB.

## What it found

These are single runs of `holdout drill neighbour/crowds neighbour/tricks --writes 3000 --reads 12000`, on 32 cores that other work kept saturated. They show waits of seconds, and say nothing of a p99.

| attack | before | after |
|---|---|---|
| `MULTI`, a thousand `COMMAND`s, `DISCARD`, on 200 connections | **the gateway was dead for 87 s**, from an attack of 10 s | worst wait 0.35 s |
| 4,000 connections send SETs of 50,000 bytes | the visitor waited **9.3 s** | 0.20 s |
| 4,000 connections open a MULTI and never end it | the visitor's SET of 100 KB was **refused** | 0.33 s, no error |
| 4,000 connections pipeline PINGs | ordinary clients waited **1.35 s** | 0.53 s |
| 4,000 connections pipeline transfers | the visitor waited **1.3 s** | 0.53 s |
| repeated CAPTUREs of a hold with long names | not reached | **1.5 s**, see below |

The first was charged only for its `QUEUED` replies, although the gateway had built each full reply. The commands that were left in the sockets kept it busy long after the attacker had gone.

## The rule: a client is a host

All but the first have one cause. Turns, allowances and memory were given to each connection, and connections are free.

- **Budgets** are now divided equally among the hosts that wait, and only then by size and by connection. Taking turns by host within each size would have been a smaller change, but a host that filled all twenty classes would leave another a fortieth of the rate.
- **Memory and connections** each have a reserve above their limit, for hosts that hold little. The alternative was to close the connections of the host that holds most. A reserve takes nothing back, and is one line that serves all three limits. It costs a lone host a third of the connections.
- **The gateway's own work** has a budget of its own, whose highest rate is about one core in four. It used to share the budget of large reads, whose highest rate would have bought every core.
  It is paid for in slices that begin at 4 KiB and double. Before, each new connection could run up hundreds of commands before it first waited, and thousands did so at once.
- Those who ask for INFO together share one status, which takes every shard's mutex several times.

By user would be fairer than by address behind a balancer. But one user is commonly a whole fleet of servers, and overload control already goes by address.

## Wrong guesses

- That 300 headers which each promise 1 MiB would keep large commands out. They left a remainder under 1 MiB, in which the visitor's 100 KB fitted. Smaller pieces did keep it out.
- That attacks could follow each other from one address. Once shares went by host, an attack queued behind what the last had left in its sockets, and one got no reply at all. Each now has an address of its own.
- That the repeated CAPTURE is undercharged enough to matter. A profile showed 540,000 a second taking half of the executor's core. We did not find the cause of its one wait of 1.5 s, at a load average near 200.
  At so little ordinary load a gateway may see no crowd to protect, and then lets pipelines have their full least rate.

## The runs after it

Each variant but `links` was then run once at a tenth of the peak, on 32 virtual cores with nothing else on them.
No ordinary client waited over 0.51 s, no hold was over 0.34 s late, and there was no election. The p99 was missed beside 18 of 37 attacks. These were the worst:

| attack | writes and reads over the floor |
|---|---|
| 300 unread MGETs of 63 MiB | 390 and 336 ms |
| a crowd pipelines transfers | 216 and 268 ms |
| a reply of 3 MiB to a write | 216 and 44 ms |
| a crowd sends MULTIs that never end | 175 and 179 ms |
| pipelined SETs of 1,800 bytes | 168 and 18 ms |
| MGETs of 60 MiB | 141 and 145 ms |
| reads of keys that are about to expire | 141 and 116 ms |

| variant | p99 over the floor, alone | beside the neighbour | attacks within 50 ms | worst wait | the visitor's | latest hold |
|---|---|---|---|---|---|---|
| `values` | 24 ms | 22 to **390 ms** | 6 of 12 | 0.51 s | 0.33 s | 0.34 s |
| `floods` | 24 ms | 24 to **168 ms** | 7 of 9 | 0.21 s | 0.19 s | 0.20 s |
| `expiries` | 21 ms | 24 and 39 ms | 2 of 2 | 0.11 s | 0.09 s | 0.27 s |
| `crowds` | **112 ms** | 24 to **268 ms** | 2 of 8 | 0.41 s | 0.24 s | 0.21 s |
| `tricks` | **92 ms** | 24 to **141 ms** | 2 of 6 | 0.25 s | **2.49 s** | 0.21 s |
| `values`, machine overloaded | 36 ms | **88 to 4,574 ms** | 0 of 12 | **4.64 s** | 0.45 s | 0.41 s |
| `links`, machine overloaded | **220 ms** | 36 to **2,210 ms** | 1 of 12 | **5.64 s** | 0.87 s | 0.38 s |

The last two rows shared their machine with other work, at load averages of 60 to 180.

The worst of the earlier runs are now milder: MSETs of 3 MiB gave 88 ms, DELs of long names just over 50, and pipelined PINGs 24.
The host took cores away during `values` (264 s of waiting in a run of 183 s), and `crowds` and `tricks` missed the p99 before their first attack. The attacker also runs in the
process that times the others. So some of these misses may not be the system's, but we have not shown that of any.

**The visitor waited 2.5 s** beside WATCHes of 10,000 keys, and again in the attack that followed. We have not found why. Our guess is the heavy paths, whose queue is first come, first served once a command has been paid for.

On an overloaded machine, ordinary clients waited 4.6 s beside STRLENs with long names and 2.9 s in the next attack, and in `links` 5.6 s around the MGETs of 60 MiB. The quiet run of `values` showed none of those, and we did not trace them.

## What is left

- The misses above, which [a later entry](neighbour-latency.md) traces.
- Clients behind one address share one part, and an attacker with many addresses gets many.
- One small command at a time on each of thousands of connections needs no budget. Only [overload control](../docs/overload.md) limits that, and it tolerates more delay than 50 ms.
- The least rates of large commands are divided among a gateway's shards. On a busy machine one connection then loads 1 MiB a second, which is why `values` takes five minutes there, and a read of 60 MiB is refused.
  Undivided, they would let a flood have four times as much when the cluster is congested already.

Index: from a command to its reply | attacking those rules from their documents: why a client is a host and not a connection
