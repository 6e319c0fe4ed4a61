package backuprepo

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// This file has the objects by which drafts and prunes know of each other.

const (
	pendingDir = "pending/"

	// draftLife is how long a draft may show no sign of life before Prune takes it for dead. Until then a later one can build on it.
	draftLife = 24 * time.Hour
	// A running draft writes its pulse this often. Once it has been silent for pulseLife, a backup that has taken over its work withdraws it.
	pulseEvery = 10 * time.Second
	pulseLife  = 10 * time.Minute
)

// The content of a marker says what its draft builds on.
const (
	incrementalMarker = "A backup is under way, or was interrupted.\n"
	fullMarker        = "A full backup is under way, or was interrupted.\n"
	leaderlessMarker  = "A leaderless backup is under way, or was interrupted.\n"
)

// markerName is that of the object which tells Prune that a snapshot is being made. It is written only once.
func markerName(id string) string { return pendingDir + id + "/begun" }

// pulseName is that of the object which a running draft keeps writing. A draft that fails empties it, which takes no room.
func pulseName(id string) string { return pendingDir + id + "/pulse" }

func finishedName(id string, p cluster.Partition) string {
	return fmt.Sprintf("%s%s/%03d.json", pendingDir, id, p)
}

var pendingName = regexp.MustCompile(`^` + pendingDir + idPattern + `/(?:begun|pulse|(\d\d\d)\.json)$`)

// pending is what the repository shows of a draft, which may be running or may have been interrupted.
type pending struct {
	marked          bool
	pulsing, failed bool
	finished        cluster.PartitionSet
	active          time.Time // when it last wrote one of those objects, by the storage's clock
}

// dead reports whether a draft has ended, or has been silent for longer than it may. One has no pulse until it has chosen a position.
func (p pending) dead(now time.Time, ifPulsing time.Duration) bool {
	return !p.marked || p.failed || now.Sub(p.active) > draftLife || p.pulsing && now.Sub(p.active) > ifPulsing
}

func (r *Repository) listPending(ctx context.Context) (map[string]pending, error) {
	objects, err := r.list(ctx, pendingDir)
	all := map[string]pending{}
	for _, o := range objects {
		m := pendingName.FindStringSubmatch(o.Name)
		if m == nil {
			continue
		}
		p := all[m[1]]
		switch o.Name {
		case markerName(m[1]):
			p.marked = true
		case pulseName(m[1]):
			p.pulsing, p.failed = o.Bytes > 0, o.Bytes == 0
		default:
			p.finished.Add(cluster.Partition(number(m[2])))
		}
		if o.Modified.After(p.active) {
			p.active = o.Modified
		}
		all[m[1]] = p
	}
	return all, err
}

// deadDrafts lists the drafts that Prune may withdraw. This machine's clock may be ahead, so it listens for the pulse of any that only seems old.
func (r *Repository) deadDrafts(ctx context.Context, now time.Time) (map[string]pending, error) {
	dead, err := r.listPending(ctx)
	maps.DeleteFunc(dead, func(_ string, p pending) bool { return !p.dead(now, draftLife) })
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(dead)), func(p pending) bool { return p.marked && p.pulsing }) {
		return dead, err
	}
	clock.Sleep(ctx, 3*pulseEvery)
	later, err := r.listPending(ctx)
	maps.DeleteFunc(dead, func(id string, p pending) bool { return !later[id].active.Equal(p.active) })
	return dead, err
}

// withdraw deletes a draft's marker, so that it can never be committed, and then its other objects under pending/.
func (r *Repository) withdraw(ctx context.Context, id string, p pending) error {
	if err := r.delete(ctx, markerName(id)); err != nil {
		return err
	}
	var names []string
	if p.pulsing || p.failed {
		names = append(names, pulseName(id))
	}
	for partition := range p.finished.All() {
		names = append(names, finishedName(id, partition))
	}
	return r.deleteAll(ctx, names, func() {})
}
