// Package voting decides who is in charge: which sites vote, which of them
// leads, and how far the log may be believed.
//
// It does no I/O. Time, messages and disk completions go in; messages, writes
// and events come out. The servers and the simulator drive this same code, and
// it is deterministic given Config.Seed.
//
// etcd's raft keeps the log, counts commits and runs joint consensus. It is
// never ticked: its timers cannot be seeded, and its notion of a lease reads no
// clock. Everything that involves time or witnesses is here instead.
//
// Some terms, beside those that other systems use:
//
//	grant     a lease grant: a host's undertaking not to vote for a while
//	suspect   a host whose disk is unverified since it restarted. It is not a host that seems dead
//	seat      a place in the membership, as a voting site or on the panel of witnesses
//	marker    the log position that a witness has recorded in place of a log, or a site ahead of its log
//	mark      a term's nonce, which tells two leaders of one term apart
//	era       a recovery epoch: the cluster's life since a forced recovery
//	released  committed, and synced on most of the voting sites
//	hole      partitions that a site's stores lack
//
// Package protocol has the membership, the messages and the state on disk. Package quorum says which hosts are
// enough to decide, and package recovery how to go on when the voters are gone for good. The parts of this one:
//
//	genesis.go     the first state of a new cluster, and of a replacement disk
//	voter.go       what sites and witnesses share: grants, votes, suspicion, and an operator's word for a disk
//	ticket.go      why a forgotten vote elects nobody, whatever the clocks do
//	witness.go     the outside witness
//	lastsite.go    why the last site keeps its last witness, on any disk
//	twins.go       two sites in one region, of which one stands by while other regions vote
//	evidence.go    why a log that lacks a committed entry never leads, however many disks are old
//	dissent.go     the same, for a site that is restored with its memory, and the entries that it adds before it finds out
//	lineage.go     the terms of a log, by which package logpos tells its history from another
//	copy.go        why a vote needs a whole copy of the data behind it
//	outbid.go      why a witness cannot stop the cluster by naming ever later terms
//	congestion.go  slowing writes to what the voters' links carry
//	node.go        a site's inputs and outputs; config.go has its settings, and takes in a new layout
//	raft.go        every call into Raft
//	replica.go     writing the log, and applying what is committed
//	links.go       who hears whom, and how quickly, by the statistics of package linkstat
//	timers.go      how long to wait for a host, going by the delays of the last minute
//
// A term, from its start:
//
//	election.go    becoming leader
//	follower.go    following one
//	leader.go      what a leader keeps, and when it resigns
//	lease.go       heartbeats, and the lease that their replies give
//	outbox.go      which followers may get ahead of the leader's disk
//	release.go     markers, and the released position
//	skip.go        a site's marker, by which no change waits behind its backlog
//	confirm.go     the quorum with which a gateway confirms a read
//	health.go      the leader's verdict on each host, by the figures of package hoststat
//	slowparts.go   which disks are slow beside the others, and when a site that is short of cores is to blame for that
//	seats.go       dropping, taking back, and seating the panel, as hoststat/backoff.go allows
//	handover.go    handing leadership to a better site
//	survey.go      asking a Policy who should lead and vote, with what measure.go gathers
//
// What an operator does, and sees:
//
//	maintenance.go planned handovers, drains, retirements and stops
//	status.go      events, and the reasons for refusals
//
// Invariant: any group of hosts that can elect a leader includes one that holds
// each committed entry, or a marker at or beyond it, and one whose term then refuses
// the old leader. That holds whatever the clocks do, and even if one of them has
// silently gone back to an old disk. internal/voting/ARGUMENT.md gives the argument.
package voting
