// Package sched gets a goroutine running when it is due. A write crosses some
// twenty threads, so a millisecond lost now and then at each of them is its p99.
package sched
