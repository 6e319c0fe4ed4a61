package logapi

import "holdout/internal/net/adminrpc"

// KeepTrail gives the leader up to trail.MaxBatch encoded entries, and succeeds once they are released. It is safe to repeat.
// Only a process of the cluster may send it.
const KeepTrail adminrpc.Operation[[]byte, struct{}] = "keep-trail"

// NotLeading is how any other log refuses it.
const NotLeading = "this log does not lead"
