package logapi

import (
	"holdout/internal/cluster/planner"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting/quorum"
)

// These begin what they name, and Status shows how it went. All but Vouch are for the leader.
const (
	// HandOver takes zero for the best placed voter, and answers with the successor.
	HandOver adminrpc.Operation[quorum.Host, quorum.Host] = "handover"
	KeepLead adminrpc.Operation[bool, struct{}]           = "keep-lead"
	Drain    adminrpc.Operation[quorum.Host, struct{}]    = "drain"
	Undrain  adminrpc.Operation[quorum.Host, struct{}]    = "undrain"
	// Vouch takes the Start of the status that the operator judged by.
	Vouch adminrpc.Operation[uint64, struct{}] = "vouch"
)

// ResumeExpiry has the leader end the pause that follows a restore or a forced recovery.
// It answers whether that has been released, and may be called until it has.
const ResumeExpiry adminrpc.Operation[struct{}, bool] = "resume-expiry"

// ChangeLayout has the leader make a change, and answers once that is released.
const ChangeLayout adminrpc.Operation[planner.Change, Changed] = "change-layout"

// Changed has one of its fields set.
type Changed struct {
	Layout []byte `json:"layout,omitempty"`  // encoded
	NotNow string `json:"not_now,omitempty"` // why nothing was changed; it is safe to ask again
	Unsure string `json:"unsure,omitempty"`  // why the change may or may not take effect
}

// Scrub has the leader compare all copies now. Status.Scrub shows what comes of it.
const Scrub adminrpc.Operation[struct{}, ScrubOrder] = "scrub"

// ScrubOrder names the pass that was ordered. If the term ends first, the next leader may take it up, or may not have heard of it.
type ScrubOrder struct {
	Term logpos.Term `json:"Term"`
	Pass uint64      `json:"Pass"`
}
