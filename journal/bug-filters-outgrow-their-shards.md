# A store on many cores loaded a whole filter for each read

## The problem

One store of 1 GiB with 10 million accounts collapsed under the peak's reads. Two thirds of its time for reads went to loading Pebble's Bloom filters again and again.
We had blamed the memtables, which Pebble takes out of its block cache, and had [made the cache five times its budget](store-write-path.md), with the excess held back. Nobody had repeated the run.

## The cause

That fix brought a second cause. Pebble makes four shards of its cache for each core, but only four in all if they would have under 4 MiB each. It never caches a block that is larger than a shard's room.
The inflated size defeated that minimum. A store of 1 GiB on 32 cores had 128 shards with 0.9 to 1.4 MiB of room each. One of 256 MiB on eight threads had 0.6 to 0.9 MiB.
A table of 16 MiB of accounts has a filter of about 1 MiB.

`TestALargeFilterIsReadOnceHoweverManyCoresThereAre` shows both cases: 200 reads of one table with a filter of 2 MiB missed the cache 204 times.

## The options

| option | why not, or why |
|---|---|
| Choose the number of shards | Pebble does not export that constructor. |
| Make smaller tables | Two filters in one shard would still evict each other, and a large store would have too many files. |
| Give a store fewer threads | That does not help a small store, and slows the rest of its work. |
| **Make the cache small, and enlarge it with a negative reservation** | Pebble then makes either four shards, or shards with 8 MiB of room. It does not document a negative reservation, so the test also fails if that stops working. |

## What this does not cure

    bench/onesite bench/percommand --accounts 10000000 --writes 100000 --reads 400000

On four cores, which the whole cluster and its load shared, this carried only 158,000 reads a second before the fix. Filters were not the cause there: loading them took 2% of the store's time.
The cache of records has 293 MiB in such a store, which is too little for 10 million accounts, and 42% of the store's time went to ordinary lookups in Pebble.
A store that is to carry the peak's reads needs the memory for its accounts. We did not repeat the whole run on 32 cores.
Nor did we measure whether eight readers contend for the four shards that a store of 1 GiB now has.

Index: the last copy | a store on many cores loaded a whole Bloom filter for each read
