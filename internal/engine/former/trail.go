package former

import (
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/trail"
)

func (m *machine) putTrail(t schema.TrailRecord) {
	t.CheckAt = m.whenPassed(t.ForgetAt(), true)
	m.write(t.ID.Key(), t.Encode(), nil, t.CheckAt)
}

// KeepTrail merges entries with the records of their IDs, which must have been fetched. It gives the reason if it keeps none.
func (x *Executor) KeepTrail(entries []trail.Entry) (refusal string) {
	switch {
	case x.format < format.Sixth:
		return string(NeedsFormat("the trail", format.Sixth).Text)
	case x.noRoom != "":
		return x.noRoom
	}
	x.stamp()
	for _, e := range entries {
		key := e.ID.Key()
		if record := x.read(key); record != nil {
			kept := schema.DecodeTrail(key, record).Entry
			if e = kept.Merge(e); e == kept {
				continue
			}
		}
		x.putTrail(schema.TrailRecord{Entry: e, Kept: x.uptime})
	}
	x.changes.Commit()
	return ""
}
