package protocol

import "fmt"

// Objection is why a vote was refused.
type Objection uint8

// The objections. The zero value is a vote granted.
const (
	NoObjection Objection = iota
	StillGranted
	StaleTerm
	VotedAlready
	LogBehind
	NoTicket
)

func (o Objection) String() string {
	switch o {
	case NoObjection:
		return "no objection"
	case StillGranted:
		return "a leader's lease may still be running"
	case StaleTerm:
		return "the term is stale"
	case VotedAlready:
		return "it has voted for another"
	case LogBehind:
		return "it knows of later entries"
	case NoTicket:
		return "it gave no pre-vote, or has followed or voted for another since"
	}
	return fmt.Sprintf("objection %d", uint8(o))
}
