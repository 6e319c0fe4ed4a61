package recorder

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/codec"
	"holdout/internal/trail"
)

// roster is what a process remembers of its last file of users, so that it also notices one that came while it was down.
// It is empty before the first.
type roster map[string]member

type member struct {
	role   string // with the rights
	digest string // of the secret
}

func rosterOf(list *users.List) roster {
	all := roster{}
	for _, user := range list.All() {
		all[user.Name] = member{strings.TrimSpace(user.Role.String() + " " + user.Rights.String()), user.SecretDigest()}
	}
	return all
}

func (r *Recorder) watchUsers(ctx context.Context, filed func() (*users.List, <-chan struct{})) {
	for ctx.Err() == nil {
		list, changed := filed()
		if r.isOff() {
			clock.Sleep(ctx, lookEvery)
			continue
		}
		r.noteUsers(list)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// noteUsers records a file whose users differ from those of the last. All processes that see the same change for the
// same time on the same day make the same entries. A change can come again, if an older file was put back in between.
func (r *Recorder) noteUsers(list *users.List) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before, after := r.users, rosterOf(list)
	if maps.Equal(before, after) {
		return
	}
	if r.users = after; len(before) > 0 {
		day := r.clock.Wall().UTC().Format(time.DateOnly)
		change := trail.IDOf(string(before.append(nil)), string(after.append(nil)), fmt.Sprint(list.Serial()), day)
		earlier := r.changes.count(day, change)
		for i, text := range inEntries(changesBetween(before, after)) {
			id := trail.IDOf(string(change[:]), fmt.Sprint(earlier), fmt.Sprint(i))
			r.put(trail.Entry{ID: id, Address: r.self, Action: "users", Arguments: text, Outcome: trail.OK}, 0)
		}
	}
	r.changed()
}

// daysChanges are the changes of users that a process has seen on one day.
type daysChanges struct {
	day  string
	seen []trail.ID
}

// count notes a change, and tells how often it came before.
func (d *daysChanges) count(day string, change trail.ID) (earlier int) {
	if d.day != day {
		*d = daysChanges{day: day}
	}
	for _, id := range d.seen {
		if id == change {
			earlier++
		}
	}
	d.seen = append(d.seen, change)
	return earlier
}

func (d daysChanges) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendBytes(b, d.day), len(d.seen))
	for _, id := range d.seen {
		b = append(b, id[:]...)
	}
	return b
}

func readDaysChanges(in *codec.Reader) (d daysChanges) {
	d.day = in.Text()
	d.seen = make([]trail.ID, in.Count())
	for i := range d.seen {
		copy(d.seen[i][:], in.Raw(uint64(len(d.seen[i]))))
	}
	return d
}

// inEntries joins changes into texts that each fit an entry, so that none is cut off behind another.
func inEntries(changes []string) (texts []string) {
	const separator = ", "
	for _, change := range changes {
		if last := len(texts) - 1; last >= 0 && len(texts[last])+len(separator)+len(change) <= trail.MaxTextBytes {
			texts[last] += separator + change
		} else {
			texts = append(texts, change)
		}
	}
	return texts
}

func changesBetween(before, after roster) []string {
	var changes []string
	for name, now := range after {
		if old, was := before[name]; !was {
			changes = append(changes, "added "+name+" ("+now.role+")")
		} else if old != now {
			changes = append(changes, "changed "+name+" ("+now.role+")")
		}
	}
	for name := range before {
		if _, stays := after[name]; !stays {
			changes = append(changes, "removed "+name)
		}
	}
	slices.Sort(changes)
	return changes
}

func (all roster) append(b []byte) []byte {
	b = codec.AppendUint(b, len(all))
	for _, name := range slices.Sorted(maps.Keys(all)) {
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, name), all[name].role), all[name].digest)
	}
	return b
}

func readRoster(in *codec.Reader) roster {
	all := roster{}
	for range in.Count() {
		name := in.Text()
		all[name] = member{in.Text(), in.Text()}
	}
	return all
}
