// Package operator carries out what an operator asks of a log, and refuses what the cluster could not survive.
// None of it is on the path of a write or a read.
//
//	requests.go     the World that the requests need
//	layouts.go      making layouts, for an operator, the planner and the scrub
//	maintenance.go  handovers and drains
//	needs.go        refusing to stop a process that the cluster cannot do without
//	readdressed.go  which processes seem to run only because their move has not been noticed yet
//	orders.go       taking or vetoing the order for a forced recovery, which the next start carries out
package operator
