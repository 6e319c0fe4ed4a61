// Package gateway is Holdout's Redis front end. It keeps nothing on disk that it cannot do without.
//
// A command passes through three parts:
//
//   - Package session reads a connection. It answers what concerns only that connection, and turns the rest into requests.
//     Package feed does that for the commands that read postings.
//   - This package keeps each connection's requests in order, and decides when each may leave. The policies that it
//     applies, which need no connection to be tested, are in package admission.
//   - Package upstream takes requests to the leader, and rides out lost messages and changes of leader.
//
// The files, in the order of reading:
//
//	server.go, listener.go     starting, stopping, and letting in new connections
//	shards.go, shard.go        the state machines among which connections are divided, each under one mutex
//	rounds.go                  when the shards read their connections, and send
//	pipeline.go, request.go    one connection's requests, and the choice of a path for each
//	pages.go                   how a read of postings or a scan keeps its place among writes; previews.go reads scans ahead
//	intake.go, reader.go       the pipeline as its session sees it
//	handover.go                the pipeline as the paths see it
//	delivery.go                replies on their way from the outbox to the socket
//	admit.go, profile.go       the gates, each a window and a fair queue, and who is refused under overload
//	allowance.go, ownwork.go   which writes keep to the stores' pace; the gate for what the gateway does by itself
//	price.go, heavy.go         what a request is charged, and the rules for large ones
//	cutoff.go                  sending clients to another gateway when this one reaches no leader
//	hosts.go, census.go        what each client host has and sends
//	localreads.go              reads that a nearby site answers
//	stall.go                   asking for the file of users after a stall
//	join.go                    retries that share their original's answer
//	deadline.go, timers.go     giving up on a request in time, or when its client has gone; patience.go spares a long pipeline
//	pause.go                   requests whose age is unknown
//	flow.go                    the limits on memory
//	status.go                  what the gateway reports, with meters.go, links.go and unserved.go
package gateway
