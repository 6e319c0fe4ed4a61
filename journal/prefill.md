# A large past without loading it

## The problem

Loading terabytes through a gateway takes a day. A test at that size needs its data sooner, and needs to know the right answer to any question about it.

## The options

Only the last was built, so the others have no figures.

| option | why not, or why |
|---|---|
| One executor runs all payments in order, with real state | Every machine would need all accounts in memory, and a checker could not know the answers. |
| Encode the records by hand | It should be the fastest, but it is a second copy of the format. |
| **A history in closed form, whose entries the real executor makes in parallel** | Any part follows from a few numbers. So each store can be built by itself, a checker needs no copy of the data, and the records always have the present format. |

## The design

The accounts sit in a circle, and payments come in rounds in which each pays once. In every third round all pay one merchant. In the others all pay the same amount to the account at the same distance, so a whole such round changes no balance.
Any balance at any moment can then be computed in constant time. A job opens the accounts that one entry needs with their balances at that moment, and runs the entry's 4,096 payments. Jobs share nothing.

The records reach a store as those of a restore do. Accounts and keys come in Pebble's order, so that it need not compact, and payments in the log's order. That takes four bytes of memory for each account and key.

## Its speed

| on two cores | seconds |
|---|---|
| 100,000 accounts, 5 million payments and 200,000 keys, which make 916 MiB | 18 |
| 30 million accounts and 3 million payments | 59 |

**It is bound by CPU, and misses the aim of writing at the disk's speed.**

[On 32 cores](../docs/capacity.md#trying-a-large-cluster), one store of 12 GiB took 64 s, and 200 million accounts in eight stores took 258 s. We had expected about half of the latter. Sixteen times the cores made accounts only one and a half times as fast.
One goroutine divides all accounts into partitions and sorts each, which is the likely limit, but we took no profile. At that rate, 650 million accounts would take 14 minutes. We have not run that size.

## What it leaves out

It makes no open holds, no refusals and no opening postings. The accounts look as if they were opened before the oldest posting that is kept.
