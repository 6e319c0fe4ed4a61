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

// noteUsers records a file whose users differ from those of the last. All processes that see the same change on the same day make the same entry.
func (r *Recorder) noteUsers(list *users.List) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before, after := r.users, rosterOf(list)
	if maps.Equal(before, after) {
		return
	}
	if r.users = after; len(before) > 0 {
		id := trail.IDOf(string(before.append(nil)), string(after.append(nil)), fmt.Sprint(list.Serial()), r.clock.Wall().UTC().Format(time.DateOnly))
		r.put(trail.Entry{ID: id, Address: r.self, Action: "users", Arguments: changesBetween(before, after), Outcome: trail.OK}, 0)
	}
	r.changed()
}

func changesBetween(before, after roster) string {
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
	return strings.Join(changes, ", ")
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
