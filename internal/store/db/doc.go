// Package db is one database of a store. It knows nothing of the network.
//
//	Apply -> MVCC buffer (every version of the last seconds) -> write-back lists -> Pebble (without a write-ahead log)
//	                                                                            -> the files of accounts
//	                                                         -> the archives of the datasets
//	Read  <- a View of all of them, as of one index
//
// In front of them all is the table of accounts and small keys, which Apply keeps current.
//
// # Files
//
//	opening and closing     db, inspect
//	a write                 writer, redolog, writeback, datasets, accountfiles, batch, flush, replay, lineage
//	the pace of writes      writegap, redospeed
//	a read                  direct, view, disk, read, cached, holds, prefetch, scan
//	special reads           accounts, postings, holdindex, holdpages, preload
//	saved sums              sums, idsums
//	what is due             expiryindex, expiry
//	which partitions        partitions, ingest, arrival, inherit, written, compared, history, cleanup
//	Pebble and the disk     pebble, freespace, tombstones, convert
//	damage                  fault, verify, salvage, spare
//	checkpoints, recovery   link, realign
//	for other packages      observe, and whitebox for their tests
//
// # Goroutines
//
// One goroutine of the caller's calls Apply. The writer moves the buffer's segments downwards, a second goroutine
// clears away dropped partitions, a third merges the files of accounts, and a fourth sums the ids.
// Any number of goroutines may read, or call Ingest.
//
// Locks are taken in this order: committing, the expiry index's three, the buffer's, the write-back lists'.
// The lock named users is only ever tried, except by Close and the writer.
package db
