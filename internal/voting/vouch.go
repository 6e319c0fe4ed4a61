package voting

import "errors"

// VouchForDisk lifts the suspicion on this site, on an operator's word that its disk
// is the one it last ran on, with all that it synced. If that is so, what remains
// is plain Raft. If not, acknowledged writes can be lost.
//
// The word is about one start, which Status names. Nothing of it is written
// down, so that no copy of the disk can carry it along.
func (n *Node) VouchForDisk(start uint64) error { return n.vouchForDisk(start) }

// VouchForDisk is Node.VouchForDisk for a witness.
func (w *Witness) VouchForDisk(start uint64) error { return w.vouchForDisk(start) }

func (v *voter) vouchForDisk(start uint64) error {
	if start != v.nonce {
		return errors.New("it has restarted since you looked, perhaps on another disk; look again")
	}
	if v.suspect {
		v.suspect, v.vouched, v.onTrust = false, true, true
		v.note(Cleared, "an operator vouched that the disk of %s is current", v.cfg.name(v.cfg.Host))
	}
	return nil
}
