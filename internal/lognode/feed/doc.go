// Package feed is a log's side of its talk with the stores: it sends each store of the own site
// the released entries, and keeps what all stores report.
//
// Invariant: a store is sent only released entries, and only right after a position that it shares with the log.
//
//	feeder.go     one goroutine for each store, and the World that they need
//	feed.go       what one store is sent next
//	decoded.go    the latest entries, decoded once for all feeds and the log's memory
//	entry.go      opening a single entry
//	stores.go     the stores' reports, and the routes that follow from them
//	questions.go  passing a store's answer to the goroutine that asked
package feed
