// Package feed answers the commands that read postings: XREAD, XRANGE, XREVRANGE and STATEMENT, and XLEN and XINFO for Redis's tools.
// ACCOUNT with AT (past.go) and HOLDS (holds.go) take the same way through the cluster.
//
// Any of them can be answered directly: it travels in its connection's order as a read, and the pages that the cluster
// sends are rendered as they come (range.go, summary.go). Only the cluster decides that a cursor is TRIMMED or FORKED.
//
// That costs a round trip for each reply, and a query for each waiting reader. So a gateway's readers share two things:
//
//   - One poll for the last cursor, which wakes all that are blocked (head.go).
//   - A cache that is filled ahead of those who read on from where their last reply ended (cache.go, prepared.go).
//
// Neither weakens linearizability, because a released posting never changes. A reply that has all the postings which were
// asked for is the same at every later instant. A shorter one rests on a poll that was sent after its command arrived.
// Whenever the shared way cannot answer, or not quickly, the command goes the direct way (feed.go).
package feed
