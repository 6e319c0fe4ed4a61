//go:build !cgo

package storeconf

const pebbleIsOnHeap = true

func trimMalloc() {}
