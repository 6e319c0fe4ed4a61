// Package mutants shows that the simulator's checks can fail. Its test takes
// each rule out of the voting core in turn, and demands that the judge catches
// the consequence in a story that the whole core passes. It does the same with
// rules of the logs, stores and gateways, which random schedules of the whole
// system must miss.
//
// The core has no switches. The rules are taken out of a copy of its source,
// which is compiled through an overlay. See journal/mutations.md.
package mutants
