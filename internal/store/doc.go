// Package store is the store process. It keeps some partitions of the data, follows its site's log,
// and answers for those partitions to anyone who asks.
//
// A store decides nothing. It is sent only released entries and applies their effects without looking at them,
// so its state is a function of one position in the log. That is why any copy of a partition can stand in for
// any other. It is also why the log can be the store's write-ahead log: after a crash the store is at an
// earlier position, and is sent the rest again.
//
// A store gains and drops partitions as the layout says, while it serves the others. If its log cannot carry on
// from its position, or its data is damaged, it answers nothing until that has been repaired.
//
// # Parts
//
// This package receives the messages and connects the parts. Each part imports only those below it.
//
//	repair       which database is in use, and what to do about one that is of no use
//	transfer     sending partitions to other stores, and receiving them
//	checkpoint   checkpoints and the redo log
//	db           one database: the MVCC buffer, Pebble, the files of accounts, the datasets and the expiry index
//	             (its layers are mvcc, writeback and lsm, and keyspace has its keys)
//	accountfiles the sorted files of accounts, and their merges
//	dataset      the interface to a kind of data that is kept outside Pebble
//	storeconf    the memory budget and the timings
//	storedir     the layout of the data directory
//
// # Files
//
//	starting and stopping   server, host, era, leave
//	applying the log        apply, assign, successor
//	answering reads         direct, fetch, wanted, share, stall, answer, expiry, preload
//	backups and the scrub   export, restore, digest
//	a forced recovery       commonposition, recovery, audit
//	reporting               status, diskuse, synctimes
//
// One goroutine, the applier, applies entries, decides which partitions are followed, and runs the repairer.
// So the set of partitions and the database itself change only between two entries.
//
// Most tests of the parts are in this package, because they need several whole stores and a log.
package store
