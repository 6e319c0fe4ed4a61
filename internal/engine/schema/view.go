// Package schema is the records in which all state is kept: their keys, their encodings and when each lapses. It does no I/O.
// Package engine decides what to write, and stores, backups and gateways ask this one what a record is.
//
//	item.go      a client's key
//	account.go   an account, and how it was opened
//	decision.go  an id; holds.go tells what that says of a hold, and posted.go builds that of a payment
//	refunds.go   what has been given back of a payment; paid.go has the sums of a hold
//	stream.go    a gateway's stream, and its replies
//	trail.go     an entry of the trail
//	sound.go     the check of a record that comes from another process
//	lasting.go   which records belong in a backup, and when each is due
package schema

// View is the state at one position, as far as it has been fetched.
type View interface {
	// Lookup gives the record under key, which is nil if there is none.
	// Nobody changes the bytes of a record, ever: replies refer to them.
	Lookup(key []byte) (value []byte, fetched bool)
}

// Records is a View of what was put into it. A nil value is a fetched absence.
type Records map[string][]byte

// Lookup implements View.
func (r Records) Lookup(key []byte) ([]byte, bool) {
	value, fetched := r[string(key)]
	return value, fetched
}
