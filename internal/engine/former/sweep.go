package former

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/trail"
)

// Sweep makes the leader's own command that rechecks stored keys which a store
// has nominated, and acts on those that are really due: it expires keys and
// holds, and forgets tombstones, idle streams and sums that no refund can need any more. A nomination may be
// stale or plain wrong without harm. The reply is the number acted on.
func Sweep(keys [][]byte) Command { return command.Draft{Code: command.OpSweep, Names: keys}.Pack() }

func (m *machine) sweep(keys command.List) Reply {
	var swept int64
	for before := m.changes.Size; keys.Left > 0; {
		key := keys.Bytes()
		if m.changes.Size-before > command.MaxSweepLogBytes && len(key) > 0 && key[0] == NamespaceStream {
			continue // each takes its unconfirmed replies along. It will be nominated again.
		}
		if m.isDue(key) {
			m.actOnDue(key)
			m.endBlock(posting.BlockWeight)
			swept++
		}
	}
	return Integer(swept)
}

func (m *machine) isDue(key []byte) bool {
	due := schema.DueOf(key, m.read(key))
	return due != 0 && due <= m.now && (key[0] != NamespaceID || m.ranOut(new(schema.DecisionOf(key, m.read(key)))))
}

// actOnDue moves a record that is due on to its next stage, which may be its end.
func (m *machine) actOnDue(key []byte) {
	switch key[0] {
	case NamespaceKey:
		if tombstone := m.item(key); tombstone.Due() > m.now {
			m.putItem(key, tombstone)
			return
		}
	case NamespaceID:
		m.currentHold(key, new(schema.Decision)) // only an open hold is ever due
		return
	case NamespaceRefunds, NamespaceRepaid:
		if r := schema.DecodeRefunds(key, m.read(key)); !m.hasPassed(r.ForgetAt, key[0] == NamespaceRepaid) {
			m.putRefunds(key, r)
			return
		}
	case NamespaceEnded:
		if s := schema.DecodeSinceEnd(key, m.read(key)); !m.hasPassed(s.ForgetAt, s.ByDraws) {
			if s.ForgetAt == unsealed && !m.wroteInEntry(key) {
				s.ForgetAt = m.sealedLapse()
			}
			m.keepSinceEnd(key, s)
			return
		}
	case NamespaceStream:
		s := schema.DecodeStream(key, m.read(key))
		m.dropReplies(schema.StreamOf(key), s.Confirmed, s.Last)
	case trail.Namespace:
		if t := schema.DecodeTrail(key, m.read(key)); !m.hasPassed(t.ForgetAt(), true) {
			m.putTrail(t)
			return
		}
	}
	m.erase(key)
}
