package protocol

import "holdout/internal/voting/quorum"

// ID names one disk of one host. Votes and acknowledgements belong to the disk
// that remembers them, so a host that returns with an empty one has a new ID.
// No ID has quorum.PanelBit.
type ID uint64

const hostBits = 8

// Host is the host that the disk is in.
func (id ID) Host() quorum.Host { return quorum.Host(id) }

// FirstID is the ID of the disk that h had when the cluster was created.
func FirstID(h quorum.Host) ID { return ID(h) }

// FreshID makes the ID of a replacement disk from a random number.
func FreshID(h quorum.Host, random uint64) ID {
	return ID((random|1)<<hostBits%quorum.PanelBit) | ID(h)
}
