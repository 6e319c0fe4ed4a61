package cluster

import "fmt"

// A Suspension takes a log or a witness out of the voting of one era, because a forced recovery is about to begin a
// later one. The recovery's founder may hold its order unseen for any time, and then gives up all that the old voters did meanwhile.
//
// Invariant: it lasts until the host is in a later era, or every log has renounced the recovery.
type Suspension struct {
	In, For uint64 // eras
}

// Suspended is the era of the recovery that this process waits for, or zero if there is none.
func (l *Live) Suspended() uint64 {
	if s := l.suspension.Load(); s != nil && s.In >= l.Current().Era.Number && s.For > l.Abandoned() {
		return s.For
	}
	return 0
}

// Suspend has this process wait for a recovery. It returns once that is kept, and wakes all who watch the layout.
func (l *Live) Suspend(s Suspension) error {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	own := l.Current()
	if s.For <= max(own.Era.Number, l.Abandoned()) {
		return fmt.Errorf("era %d has been abandoned or overtaken", s.For)
	}
	// A witness may be in an era whose logs are all lost, and which the recovery does not go on from.
	s.In, s.For = max(s.In, own.Era.Number), max(s.For, l.Suspended())
	if l.keepSuspension != nil {
		if err := l.keepSuspension(s); err != nil {
			return err
		}
	}
	l.suspension.Store(&s)
	l.publish(own)
	return nil
}

// KeepSuspensionWith starts from the suspension that was kept, if any, and has keep save each later one before it counts.
func (l *Live) KeepSuspensionWith(kept *Suspension, keep func(Suspension) error) {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	l.suspension.Store(kept)
	l.keepSuspension = keep
}
