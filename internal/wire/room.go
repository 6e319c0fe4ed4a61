package wire

import "errors"

// ErrNoRoomToCopy is why partitions do not arrive at a store, whether the store or the leader holds them back.
var ErrNoRoomToCopy = errors.New("its disk has no room for them; grow the disk, free some of it, or add a store")
