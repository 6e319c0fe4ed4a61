// Package lognode is a site's log process: the voting core on a real disk and
// network, the feed of the site's stores and, while it leads, the one executor
// of the cluster's commands.
//
// The parts share as little as they can. The voter owns the core, behind a lock
// that no slow work ever holds. The disk queue, each store's feed and the
// leader have a goroutine each, and follow the voter's progress. What
// needs no I/O is in the packages below this one.
//
// open.go starts the process, and server.go lists its goroutines. world.go is all that
// the packages feed, memory and operator may ask of the rest. A write, and then a read,
// pass through these in turn, as in docs/architecture.md:
//
//	handle.go      where each message goes
//	listing.go     what is done with a batch before its turn
//	leadership.go  one term of leadership, which drives the sequencer
//	voter.go       the voting core behind its lock
//	bulk.go        sending its entries to the other sites
//	disk.go        the core's writes, which share syncs
//	feed/          sending released entries to the stores, and what the stores report
//	reads.go       vouching for a read, and routing it; relay.go passes an answer on to a gateway that cannot hear the store
//	postings.go    reads of the feed and of statements
//
// Around that path:
//
//	memory/        the accounts and ids that a log keeps in memory
//	standing.go    telling gateways who leads; audience.go keeps what they say
//	time.go        asking the other places for the time
//	retention.go   which id_retention and posting_retention count
//	evidence.go    what stores and gateways know of a log that has gone back
//	links.go       what the links carry, and what is asked of them
//	tail.go        the end of the log, which a new leader reads back
//	catchup.go     the pace at which a site that is behind takes old entries
//	trim.go        dropping the oldest entries
//
// For operators:
//
//	operator/      layouts, handovers, drains, and the order for a forced recovery
//	scrubbing.go   having the copies compared
//	era.go         forced recovery; expiry.go resumes the expiry of holds afterwards
//	status.go      with events.go and history.go, what they are shown
package lognode
