//go:build !cgo

package store

const pebbleIsOnHeap = true
