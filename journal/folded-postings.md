# Postings travel folded, and the redo log keeps them so

## The problem

The redo log took 244 of the 539 bytes that a store wrote for a payment. A log entry has about 70 for a transfer.
Each log expanded that into two accounts, an id, two entries of the statements' index and the block, and the stores logged the expansion.

A posting changes records in three partitions and is kept in a fourth, and a site has up to eight stores. So the entry cannot simply go to each store as it is.

## The choice

The store that keeps an entry's blocks needs their bytes anyway. It gets them whole, and derives its own records with the engine's one function for that.
Any other store gets only its own records, packed: ids as 16 bytes, and no entries of the index, which follow from the accounts. A store with under a quarter of the partitions is always sent the packed form, which is then the smaller.
