# One slow store

Every batch waited for the slowest store of the leader's site. The leader now asks a second copy when a store is late.
