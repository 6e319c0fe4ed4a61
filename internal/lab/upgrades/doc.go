// Package upgrades has only tests. They hold the present sources to what each
// release wrote, and take real clusters from one format to the next.
//
// The tests and their binary claim one more format than the sources have. So a
// raise is really tested at every commit, whether or not a new format is under way.
package upgrades
