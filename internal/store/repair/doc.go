// Package repair decides what a store does about a database that is damaged, of another history than its log,
// or too far behind for the log to carry on from.
//
// Databases says which database is in use, and whether it may be read. A Repairer takes the cheapest step that
// loses nothing: it makes a damaged index again, replays the log, copies the partitions from peers, or
// reconstructs the database from a checkpoint. It deletes no data without the proof that storedir.Contents.Unproved asks for.
package repair
