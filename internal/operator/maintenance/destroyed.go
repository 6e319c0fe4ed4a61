package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"holdout/internal/cluster"
	"holdout/internal/voting/quorum"
)

// ErrUnfenced marks the refusal of a recovery after which two histories could both take writes.
var ErrUnfenced = errors.New("the old voters are not safely fenced, so the same money could be paid on both sides")

// RefuseIfUnfenced must pass before Force. It fails unless the old voters are fenced, or the operator has
// named as destroyed each place that could bring them back.
func (r *Recovery) RefuseIfUnfenced(destroyed []string) error {
	sites, entries := r.knownHosts()
	places := r.places(sites | entries | r.mustBeDestroyed())
	for _, name := range destroyed {
		if !slices.Contains(places, name) {
			return fmt.Errorf("--destroyed names %q, but the places are %v", name, places)
		}
	}
	needed := r.places(r.mustBeDestroyed())
	unnamed := slices.DeleteFunc(slices.Clone(needed), func(name string) bool { return slices.Contains(destroyed, name) })
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("%w. Nothing was changed. Start the log or witness of %s. If you cannot, make sure that each never runs again on its old disks, and add `--destroyed %s`",
		ErrUnfenced, strings.Join(unnamed, ", "), strings.Join(needed, ","))
}

// StoppedButUnfenced lists the places that must be named as destroyed, and whose log or witness is known not to run:
// its machine has refused the connection. Silence proves nothing, since a process that is paused or cut off is silent too.
func (r *Recovery) StoppedButUnfenced() []string {
	return slices.DeleteFunc(r.places(r.mustBeDestroyed()), func(place string) bool {
		return !errors.Is(cmp.Or(r.unreached[cluster.LogAt(place)], r.unreached[cluster.WitnessAt(place)]), syscall.ECONNREFUSED)
	})
}

// mustBeDestroyed lists the hosts that do not answer, and with which the old voters could be a quorum again.
// It goes by the last voters and by every survivor's layout, since the founder may have missed any number of changes.
func (r *Recovery) mustBeDestroyed() (hosts quorum.HostSet) {
	f := r.checkFence(r.up, 0)
	if f.holds() {
		return 0
	}
	hosts = f.voters
	if sites, _ := r.knownHosts(); f.mayGoOn() { // they may then have taken back any other site
		hosts |= sites
	}
	hosts = (hosts &^ r.retired()).Where(func(h quorum.Host) bool { return r.up[r.layout.VoterAt(h)] == nil })
	// An old voter that answers could still go back to an old disk, and lead with the witnesses that were not told.
	others := f.voters &^ f.loose &^ quorum.Hosts(r.layout.HostOf(r.founder.Place()))
	if rest := r.checkFence(r.up, hosts); others != 0 && !rest.holds() {
		hosts |= rest.loose &^ r.retired()
	}
	return hosts
}
