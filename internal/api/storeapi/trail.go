package storeapi

import (
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
)

// Trail has a store that holds trail.Partition send all entries of the trail that are kept, as of a position or a later one.
// Each is encoded, and follows its length as a uvarint.
const Trail adminrpc.Download[logpos.Position] = "trail"
