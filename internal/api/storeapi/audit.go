package storeapi

import (
	"holdout/internal/api/holdsums"
	"holdout/internal/net/adminrpc"
)

// Stores that stand at different positions may each have one half of a hold's expiry. These operations
// report the schema.HoldBalance of a share, so that the operator's side can find such accounts. None changes anything.
const (
	// SumHolds returns an encoded holdsums.Table.
	SumHolds adminrpc.BulkOperation[HoldsRequest, []byte] = "sum-holds"
	// ListHolds returns the encoded holdsums.Totals of the accounts in some buckets of that table.
	ListHolds adminrpc.BulkOperation[HoldsRequest, []byte] = "list-holds"
)

// A HoldsRequest asks about the accounts and open holds of a share.
type HoldsRequest struct {
	Share
	Salt    holdsums.Salt      `json:"Salt"`
	Buckets holdsums.BucketSet `json:"Buckets,omitempty"` // for ListHolds
}
