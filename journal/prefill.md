# A large past without loading it

## The problem

Loading terabytes through a gateway takes a day. A test at that size needs its data sooner, and needs to know the right answer to any question about it.

## The options

Only the last was built, so the others have no figures. It was later changed, as told below.

| option | why not, or why |
|---|---|
| One executor runs all payments in order, with real state | Every machine would need all accounts in memory, and a checker could not know the answers. |
| Encode the records by hand | It should be the fastest, but it is a second copy of the format. |
| **A history in closed form, whose entries the real executor makes in parallel** | Any part follows from a few numbers. So each store can be built by itself, a checker needs no copy of the data, and the records always have the present format. |

## The design

The accounts sit in a circle, and payments come in rounds in which each pays once. In every third round all pay one merchant. In the others all pay the same amount to the account at the same distance, so a whole such round changes no balance.
Any balance at any moment can then be computed in constant time, so jobs share nothing.

The records reach a store as those of a restore do. Accounts and keys come in Pebble's order, so that it need not compact, and payments in the log's order.

## The first version did not scale

It ran the real executor on every payment, and each store kept its share of the records. That took 11 µs of CPU a payment, of which the store's own writing was 1.1.
A payment leaves records in up to four partitions, so no store could skip any entry. Three billion payments would have taken each of 32 stores nine core-hours.
One goroutine also divided all accounts into partitions and sorted them, and only one store was being written at a time.

| option | why not, or why |
|---|---|
| Fill the disks with large plain keys | A copy's cost goes by records, so this would have flattered every figure. |
| Choose ids that fall in the partition of their posting | It takes 256 tries for each id, and no real store has such files. |
| **Make each record by itself, with the executor's encoders** | A store only hashes the ids of the others. A test compares the records with the executor's, byte for byte, so the format still has one definition. |

Accounts and keys still go through the executor. Their partitions are now found on all cores and kept in one byte each, and all the stores of a machine are written at once.

## Its speed

| one run each | the first version | now |
|---|---|---|
| one store with 6 million payments, 1.1 GiB, on three cores | 25 s | |
| one of 32 stores with 200 million payments, 1.3 GiB, on three cores | about 12 minutes, by the row above | 15 s |
| one of 32 stores with 3.1 billion payments, 19 GB, on two cores | | about 290 s, in the middle of 160 machines |
| accounts in eight stores, on 32 cores | 200 million in 258 s | 650 million in 138 s |

**The roofline** is the disk: at 1 GB/s, a payment's 200 bytes take 0.2 µs. One of 32 stores spends 6.6 µs of CPU on each payment of its own. About 2.7 of those go to making and hashing the 32 ids among which it finds its one, and 1 to the store's writing.
So **it is bound by CPU, and would need 33 cores to write at the disk's speed,** if the store's single writer did not stop it at about 200 MB/s. We left it there, since it is no path of the product's.

## What it leaves out

It makes no open holds, no refusals and no opening postings. The accounts look as if they were opened before the oldest posting that is kept.

Index: speed, in the order of the work | giving a cluster a large past that can be checked, without loading it through a gateway
