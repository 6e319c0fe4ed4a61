// Package storetest has what the tests of a store's packages share: a model of the log, and helpers for disks in memory.
package storetest
