// Package upgrades has only tests. They take real clusters from one format to the next.
//
// The tests and their binary claim one more format than the sources have. So a
// raise is really tested at every commit, whether or not a new format is under way.
package upgrades
