// Package memory runs a log's resident.Cache, which spares the leader a fetch from a store for most payments.
//
// Invariant: the cache holds only what follows from the stores' data and the log's released entries. It
// starts over whenever that is in doubt, which costs fetches and never an answer.
//
//	memory.go     applying each released entry, and giving up a cache that differs from a store
//	preload.go    loading the cache from the site's stores, and comparing all of it from time to time
//	spotcheck.go  comparing samples of what the leader has just used
package memory
