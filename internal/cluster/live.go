package cluster

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"holdout/internal/format"
)

// Live is the newest description of the cluster that a process knows of.
//
// Invariant: its version and its format only rise, and each is kept before it is shown.
// So nothing that a process has done rests on a layout that a restart forgets.
// Retreat is the one exception, and only for the version.
type Live struct {
	shown      atomic.Pointer[shown]
	abandoned  atomic.Uint64
	fence      atomic.Uint64
	ordered    atomic.Uint64
	suspension atomic.Pointer[Suspension]

	adopting       sync.Mutex // held while keeping, which readers never wait for
	keep           func(*Cluster) error
	keepAbandoned  func(era uint64) error
	keepSuspension func(Suspension) error
}

type shown struct {
	cluster  *Cluster
	outdated chan struct{}
}

// NewLive starts from a seed, such as a cluster file.
func NewLive(seed *Cluster) *Live {
	l := &Live{keep: func(*Cluster) error { return nil }}
	l.shown.Store(&shown{seed, make(chan struct{})})
	return l
}

// Current never blocks. Call it once for one decision: the next call may give another.
func (l *Live) Current() *Cluster { return l.shown.Load().cluster }

// Watch is Current, with a channel that is closed when there is a newer one.
func (l *Live) Watch() (*Cluster, <-chan struct{}) {
	s := l.shown.Load()
	return s.cluster, s.outdated
}

// Follow calls f with the current description and then with newer ones, until
// ctx ends. It skips those that come and go during a call.
func (l *Live) Follow(ctx context.Context, f func(*Cluster)) {
	for ctx.Err() == nil {
		c, outdated := l.Watch()
		f(c)
		select {
		case <-outdated:
		case <-ctx.Done():
		}
	}
}

// KeepWith has keep save each later description before it is shown.
func (l *Live) KeepWith(keep func(*Cluster) error) {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	l.keep = keep
}

// Adopt makes next the current description if it is newer. Its layout must be a released one.
func (l *Live) Adopt(next *Cluster) error {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	// A gateway is given an era's first layout twice: to fence it, and with the order once the era has begun.
	if own := l.Current(); next.Version < own.Version || next.Version == own.Version && (own.Order != "" || next.Order == "") {
		return nil
	}
	return l.show(next)
}

// Raise takes up a format that is active elsewhere, ahead of the layout that says so.
func (l *Live) Raise(active format.Version) error {
	if active <= l.Current().Format {
		return nil
	}
	l.adopting.Lock()
	defer l.adopting.Unlock()
	if active <= l.Current().Format {
		return nil
	}
	return l.show(l.Current().atLeast(active))
}

// atLeast gives the cluster with a format that is no lower than v.
func (c *Cluster) atLeast(v format.Version) *Cluster {
	if c.Format >= v {
		return c
	}
	raised := *c
	raised.Format = v
	return &raised
}

// Abandoned is the latest era that every log has renounced, as far as this process was told.
func (l *Live) Abandoned() uint64 { return l.abandoned.Load() }

// Abandon records that no era after the present one, up to and including this, has begun or ever will.
func (l *Live) Abandon(era uint64) error {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	if era <= l.Abandoned() {
		return nil
	}
	if l.keepAbandoned != nil {
		if err := l.keepAbandoned(era); err != nil {
			return err
		}
	}
	l.abandoned.Store(era)
	return nil
}

// NoteFence records that a gateway has named a later era. It may be gone by the time that an operator asks.
func (l *Live) NoteFence(era uint64) { raise(&l.fence, era) }

// NoteOrder records that a peer has shown the order of a later era. The order lives on in those who saw it, though that peer may be gone.
func (l *Live) NoteOrder(era uint64) { raise(&l.ordered, era) }

// Ordered is the latest era that NoteOrder was told of, since the process started.
func (l *Live) Ordered() uint64 { return l.ordered.Load() }

func raise(highest *atomic.Uint64, to uint64) {
	for known := highest.Load(); to > known && !highest.CompareAndSwap(known, to); {
		known = highest.Load()
	}
}

// Fence is the latest era that NoteFence was told of, since the process started.
func (l *Live) Fence() uint64 { return l.fence.Load() }

// KeepAbandonedWith starts from the era that was kept, and has keep save each later one before it is shown.
func (l *Live) KeepAbandonedWith(kept uint64, keep func(era uint64) error) {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	l.abandoned.Store(max(kept, l.Abandoned()))
	l.keepAbandoned = keep
}

// Retreat goes back from an era that never began. It is only for a gateway, which
// keeps nothing but its layout, and whose layout nobody takes up.
func (l *Live) Retreat(from uint64, to *Cluster) error {
	l.adopting.Lock()
	defer l.adopting.Unlock()
	switch era := l.Current().Era.Number; {
	case era == to.Era.Number:
		return nil
	case era != from:
		return fmt.Errorf("it is in era %d, not %d", era, from)
	}
	return l.show(to)
}

func (l *Live) show(next *Cluster) error {
	next = next.atLeast(l.Current().Format) // a forced recovery may go on from a site that missed a raise
	if err := l.keep(next); err != nil {
		return err
	}
	l.publish(next)
	return nil
}

func (l *Live) publish(c *Cluster) { close(l.shown.Swap(&shown{c, make(chan struct{})}).outdated) }
