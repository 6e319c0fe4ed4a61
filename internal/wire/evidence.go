package wire

import "holdout/internal/logpos"

// HoldsNone is a Standing's Holds, before format.Second, where that would be zero.
// In that format a gateway of release 1.1.0 follows a leader without any proof if it is sent zero.
var HoldsNone = logpos.Position{Index: 1}
