// Package checkpoint keeps what a store needs to build its database as of another position than that of its
// last flush: checkpoints, which are hard links to what a flush left, and a redo log of what followed them.
//
// A forced recovery uses them to bring a site's stores to one position (rewind.go). A damaged store that
// no peer can help uses them to reconstruct its database (reconstruct.go).
//
// A Set is the checkpoints and the redo log of one database. The Keeper makes and drops them as time goes on.
package checkpoint
