// Package storeconf has what every part of a store is started with: its directory, its memory budget and its timings.
package storeconf
