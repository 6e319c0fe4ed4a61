// Package witnessapi defines the status that a witness reports, and the request that an operator can send to it.
package witnessapi

import (
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
)

// Status is a witness's view, for operators.
type Status struct {
	Entry  string               `json:"entry"`
	Voting voting.WitnessStatus `json:"voting"`
	Syncs  uint64               `json:"syncs"` // since the start
	// Suspended means that it answers no voter until a forced recovery is finished or abandoned.
	Suspended bool `json:"suspended,omitempty"`
	// Fenced means that it answers no voter because of a forced recovery, if only on a peer's word. Release 1.2.0 does not say.
	Fenced *bool `json:"fenced,omitempty"`
}

// Vouch takes the Start of the status that the operator judged by.
const Vouch adminrpc.Operation[uint64, struct{}] = "vouch"
