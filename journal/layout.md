# Changing the cluster while it runs

The cluster file was read once, and a store's partitions followed from its place in a list. One more line in that list would have
changed what every store of the site owned. So nothing could be added, and a burnt site could never be replaced.

The first three choices were reasoned, not built twice. The figures are from `holdout drill growth`, on an 8-core virtual machine with
5,000 writes and 20,000 reads a second on a million accounts.

## Where the layout lives

| option | why not |
|---|---|
| In the voting core's membership | Every step of a move would be a joint-consensus change, and would hold up the dropping of a dead site. |
| An entry of its own kind in the log | The log is trimmed, and a site that is rebuilt gets no old entries. It would need a snapshot of its own. |
| **A record in the stores** | Chosen. It is trimmed, copied and scrubbed like any other, and "released" already means what is needed. |

The price: a change needs a writable cluster, and a process cannot read the record to find its peers. So each keeps the newest layout in its folder,
and logs pass it on. That happens in the transport, on a connection of its own, because a process that was away may know none of today's logs by
name and would refuse their messages.

## Goals in the layout, and no state in the planner

A leader could keep a list of moves and their stages, and a new one recover it. Instead the layout holds each store's goal, and a step is a pure function
of that and the stores' reports. A failover needs no code, and an operator's change of course is just another goal.

The trap is a partition that is taken from a store and given back. The store's report of it may be from before it heard of either, and it is about to drop it.
So a report names the version that it obeys, and only the present one counts. `TestTheOnlyCopyIsNeverDroppedUnderChaos` has stores that hear and report late.

## Two copies, and trimming

With one copy, the log is kept for the own store even while that is silent. With two, the higher of their positions is wrong: the one that is ahead may be
dead for good, and the log would trim what the living one needs. A silent copy now counts only as the lower of the two.

Reads are shared by giving each partition to the less loaded of its holders. That is one pass over 256 partitions at each tick, and nothing for each read.

## What the measurements changed

| | before | after | |
|---|---|---|---|
| Moving 256 small partitions to a store | 40 s, in a test of 65 s | the whole test takes 30 s | The next 16 were given once the last were on disk, and a flush took 2.4 s. Now they are given once the last are served (96fb985). |
| CPU for two layouts a second, with 16 stores a site | 17% of 8 cores | 9% | All five logs called all 90 processes. Growing every site at once cost the leader its lease, and failed the drill. A store's own log now goes first (af886c8). |
| p99 of writes while the leader's site grows from 2 stores to 8; usually 76 ms | 298 ms | 107 ms | See below (c9dc5fd). |

The 298 ms was not the switch of reads to another store: draining to 2 stores switches as many, and cost only 14 ms. The difference was that
the stores were new. In a young cluster the log is untrimmed, so each replayed it from the start, though it held nothing, and the leader read and decoded
it all six times. Now such a store is told that the past is gone, and is given partitions only once it is current. The two changes were measured together.

Growing all five sites at once still misses the aim on that machine: 362 ms for 8 stores a site, and 975 ms for 16. An idle demo with 16 stores a site
takes a third of its eight cores.

## Left out

- Shares are equal. A larger machine can run two stores.
- A dead store is not drained by itself. With two copies it leaves some partitions with one until an operator acts.
- The balance is greedy. In one of its tested cases, from two copies to one, it copies a partition that it need not.
- Each store's feed decodes every entry by itself, so the log's work for feeding grows with the number of stores.

Index: running it, and changing it | changing the cluster while it runs: one record, goals and steps, and what a move costs
