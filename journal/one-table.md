# One table, and lists for the write-back

## The problem

With [accounts in sorted files](accounts-leave-pebble.md), a store spent 6.8 µs on a write and 2.7 on a read. Each write went through two hash tables: the cache when it was applied, and the write-back table two seconds later.
The cache also missed while it still had room. Its buckets of 2 KiB overflowed by chance, and it took a value of over 149 bytes only once that had been read.

## The design

The table has pages of 64 KiB, which split until the memory is used up. It evicts nothing while the records fit. The write-back table became lists that are only appended to, and are sorted at the write-back.
