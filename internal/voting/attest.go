package voting

import "errors"

// Attest lifts the suspicion on this site, on an operator's word that its disk
// is the one it last ran on, with all that it synced. If that is so, what remains
// is plain Raft. If not, acknowledged writes can be lost.
//
// The word is about one start, which Status names. Nothing of it is written
// down, so that no copy of the disk can carry it along.
func (n *Node) Attest(start uint64) error { return n.attest(start) }

// Attest is Node.Attest for a witness.
func (w *Witness) Attest(start uint64) error { return w.attest(start) }

func (v *voter) attest(start uint64) error {
	if start != v.nonce {
		return errors.New("it has restarted since you looked, perhaps on another disk; look again")
	}
	if v.suspect {
		v.suspect, v.vouched = false, true
		v.note(Cleared, "an operator vouched that the disk of %s is current", v.cfg.name(v.cfg.Host))
	}
	return nil
}

// doubted are the suspects that keep the answers of yes from counting.
func (m *Membership) doubted(yes, suspects HostSet) HostSet {
	if !m.quorum(yes) {
		return 0
	}
	return suspects.where(func(h Host) bool { return !m.trusts(yes, Hosts(h)) })
}
