// Package clustersim simulates a whole cluster: the real gateways, logs, stores and witnesses
// in one process, under the virtual time of testing/synctest, on a network (simnet) and
// on disks and clocks (simdisk, simhost) that fail when they are told to.
//
// A seed decides the cluster's shape, its limits, its faults and what the clients send.
// The limits are tiny, so that within a minute logs are trimmed, stores flush and are
// rebuilt, and ids are forgotten. Go's scheduler is not seeded, so two runs of one seed
// begin alike and may drift apart. That is why every run writes a trace.
//
// The judge rules by what clients send and get. It reads the servers' status only to know
// what internal/voting/ARGUMENT.md promises at that moment, which depends on who votes.
//
//	the cluster          world, regions, trace, watch
//	what happens to it   schedule, faults, pauses, upkeep
//	the other plots      lasting, canlose, olddisks, flood, huge, stalls, feed, reshaping
//	what is then owed    limits, clocks
//	the clients          teller, tickets, payments, orders, audit, notes, pipelines, and the rounds of package oracle
//	many schedules       sweep
package clustersim
