package logapi

import (
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
)

const (
	// Survey asks what a forced recovery from this log would go on from. It changes nothing.
	Survey adminrpc.Operation[struct{}, Remains] = "survey"
	// Found has this log begin the era of an encoded layout, as its only voter.
	Found adminrpc.Operation[[]byte, struct{}] = "found"
	// FoundOnStores is Found for an era that goes on from the site's stores. The log is set aside.
	FoundOnStores adminrpc.Operation[Refounding, struct{}] = "found-on-stores"
	// Renounce has this log answer for it that it has begun none of some eras, and never will.
	Renounce adminrpc.Operation[Veto, struct{}] = "renounce"
)

// A Refounding is an order to go on from the stores.
type Refounding struct {
	Layout []byte          `json:"Layout"` // encoded
	Last   logpos.Position `json:"Last"`   // of the log that the operator agreed to give up
}

// A Veto is of the eras after one number, up to and including another.
type Veto struct {
	After   uint64 `json:"After"`
	Through uint64 `json:"Through"`
}

// Remains is what one site has left.
type Remains struct {
	Era      recovery.Era                     `json:"Era"`      // that it would found, but for the number
	Base     logpos.Index                     `json:"Base"`     // its log holds what follows
	Bulletin protocol.Bulletin                `json:"Bulletin"` // its membership, and the tally at the end of its log
	Stores   map[cluster.Process]StoreRemains `json:"Stores"`
	// Committed is a tally up to which its log is known to be the voters' too. Release 1.0.0 gives none.
	Committed *protocol.Tally `json:"Committed"`
	// Skipped is what it has acknowledged beyond the end of its log, if anything. Since format.Sixth.
	Skipped protocol.Skipped `json:"Skipped,omitzero"`
}

// StoreRemains describes a store, of any site, that is serving and in touch with the log.
type StoreRemains struct {
	Applied logpos.Position      `json:"Applied"`
	Tally   protocol.Tally       `json:"Tally"`
	Serves  cluster.PartitionSet `json:"Serves"`
}

// MissedRecovery is in the refusal of a log that a later era shuts out.
const MissedRecovery = "know of a forced recovery"

// IsBeforeEra reports whether the log's layout is from before the era of that number.
func (s Status) IsBeforeEra(number uint64) bool {
	return number != 0 && s.Layout < uint64(recovery.Era{Number: number}.FirstTerm())
}
