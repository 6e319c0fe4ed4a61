// Package store keeps some partitions of the data on Pebble, follows its site's
// log, and answers for those partitions to anyone who asks.
//
// A store decides nothing. It is fed only released entries and applies their
// effects blindly, so its state is a function of one position in the log. That
// is why any copy of a partition can stand in for any other, and why the log
// can be the store's write-ahead log: after a crash the store is at an earlier
// position, and is fed the rest again.
//
//	Apply -> window (the last seconds, every version) -> Pebble (no log of its own)
//	                                                  -> settled ids (package ids)
//	Fetch <- a view of all three, as of one index
//
// In front of them all is a cache of small records, which Apply keeps current.
//
// A store gains and drops partitions as the layout says, while it serves the others.
// One that its log cannot feed any more, or that finds its data damaged,
// answers nothing until it has copied its partitions from other sites.
//
// # Where things are
//
// A Server is the process, and talks to others. Its replica is the open database, which
// knows no network, and is exchanged for a new one in a rebuild. In the order of reading:
//
//	the start and the end   server, environment, memory, threads, replica, paths, era, leave
//	a write                 follow, window, layer, writer, datasets, batch, flush
//	a read                  fetch, share, read, cached, view, holds, stall, ahead
//	expiry                  nominate, due
//	which partitions        holdings, assign, successor, tidy, rebuild, reconstruct, shelf
//	getting a partition     survey, mover, sources, pull, delivery, patch, progress
//	giving one              supply, fallback, sift, wreck, stream, milestones, throttle
//	backups and the scrub   stroll, stride, export, restore, compare
//	a forced recovery       orphan, remains, lineage, audit, checkpoint, redo, rewind, reserve, links
//	the disk                pebble, blocks, pace, pending, fault, patrol, intact, tables
//	telling others          status, room
//
// # Who changes what
//
// One goroutine each: the applier adds entries to the window, decides which partitions
// are fed, and exchanges the replica. The writer moves the window's layers to Pebble.
// The mover runs the pulls, which write arriving partitions. Tidy clears dropped ones.
//
// Locks are taken in this order: committing, the due index's, the window's. The replica's
// users is only ever tried, except by close.
package store
