package voting

import (
	"time"

	"holdout/internal/voting/quorum"
)

// Time is a reading of one host's monotonic clock. Readings of different hosts
// are never compared.
type Time = time.Duration

// ID names one disk of one host. Votes and acknowledgements belong to the disk
// that remembers them, so a host that returns with an empty one has a new ID.
type ID uint64

const (
	hostBits = 8
	panelBit = quorum.PanelBit // no ID has it
)

// Host is the host that the disk is in.
func (id ID) Host() quorum.Host { return quorum.Host(id) }

// firstID is the ID of the disk that h had when the cluster was created.
func firstID(h quorum.Host) ID { return ID(h) }

// freshID makes the ID of a replacement disk from a random number.
func freshID(h quorum.Host, random uint64) ID { return ID((random|1)<<hostBits%panelBit) | ID(h) }
