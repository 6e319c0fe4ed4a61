package protocol

import (
	"holdout/internal/codec"
	"holdout/internal/logpos"
)

// Attestation is a host's answer to a round.
type Attestation struct {
	Round   uint64
	From    ID
	Term    logpos.Term
	Suspect bool
	// Members is set by the leader of Term alone. It has only Voters, Outgoing and
	// IDs. An earlier answer's will not do: the voters may have changed since.
	Members *Membership
}

// Append appends a's encoding to b.
func (a Attestation) Append(b []byte) []byte {
	b = appendBools(appendUints(b, a.Round, uint64(a.From), uint64(a.Term)), a.Suspect, a.Members != nil)
	if a.Members != nil {
		b = a.Members.Append(b)
	}
	return b
}

// ReadAttestation reads what Attestation.Append wrote.
func ReadAttestation(from *codec.Reader) Attestation {
	r := reader{from}
	a := Attestation{Round: r.Uint(), From: r.id(), Term: r.term(), Suspect: r.Bool()}
	if r.Bool() {
		a.Members = new(r.membership())
	}
	return a
}
