package witness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/process"
	"holdout/internal/voting"
)

// startsFrom opens the folder with a cluster file of some format. Unless the term is zero, the state
// is first replaced by one of that term, as release 1.0.0 writes it. It gives the term that is believed.
func startsFrom(t *testing.T, c process.Config, active format.Version, term voting.Term) voting.Term {
	t.Helper()
	if term != 0 {
		rolledBack(t, c, term)
	}
	c = inFormat(c, active)
	d := must(openDisk(c, c.Disk()))
	defer d.close()
	if !d.found {
		return 0
	}
	return d.state.Term
}

func rolledBack(t *testing.T, c process.Config, term voting.Term) {
	t.Helper()
	state := voting.WitnessGenesis(hostOf(c))
	state.Term = term
	if err := os.WriteFile(filepath.Join(c.Dir, stateFile), append(encodeSlot(8, state, 0), encodeSlot(9, state, 0)...), 0o600); err != nil {
		t.Fatal(err)
	}
}

func inFormat(c process.Config, active format.Version) process.Config {
	file := c.Layout.Current().Clone()
	file.Format, file.Version = active, uint64(active)
	c.Layout = cluster.NewLive(file)
	return c
}

func newFolder(t *testing.T) process.Config {
	c := newConfig(t)
	c.Layout.Current().Format = format.First
	must(c.OpenFolder(cluster.RoleWitness)).Close()
	return c
}

func TestAWitnessKeepsItsStateThroughARollBackAndARaiseThatItMissed(t *testing.T) {
	c := newFolder(t)
	for _, step := range []struct {
		what          string
		active        format.Version
		written, want voting.Term
	}{
		{"after 1.0.0", format.First, 5, 5},
		{"after a roll-back", format.First, 6, 6},
		{"after a roll-back and the raise", format.Second, 7, 7},
		{"at the next start", format.Second, 0, 7},
	} {
		if got := startsFrom(t, c, step.active, step.written); got != step.want {
			t.Fatalf("%s it has term %d, not %d", step.what, got, step.want)
		}
	}
}

// noState is a disk on which a start ends as it comes to the state.
type noState struct{ vfs.FS }

func (noState) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errors.New("killed")
}

func TestAWitnessThatIsKilledBetweenTheRaiseAndTheStampKeepsItsState(t *testing.T) {
	c := newFolder(t)
	startsFrom(t, c, format.First, 5)
	rolledBack(t, c, 7)
	if _, err := openDisk(inFormat(c, format.Second), noState{c.Disk()}); err == nil {
		t.Fatal("it has started")
	}
	if got := startsFrom(t, c, format.Second, 0); got != 7 {
		t.Errorf("it has term %d", got)
	}
}

func TestAWitnessThatWasRaisedAsItRanBelievesNoStateWithoutAStamp(t *testing.T) {
	c := newFolder(t)
	startsFrom(t, c, format.First, 5)
	running := inFormat(c, format.First)
	d := must(openDisk(running, c.Disk()))
	if err := errors.Join(running.Layout.Raise(format.Second), d.close()); err != nil {
		t.Fatal(err)
	}
	if got := startsFrom(t, c, format.Second, 9); got != 0 {
		t.Errorf("it has term %d", got)
	}
}

func TestAStateWithoutAStampIsNotBelievedAfterTheRaise(t *testing.T) {
	c := newFolder(t)
	startsFrom(t, c, format.First, 5)
	startsFrom(t, c, format.Second, 0)
	if got := startsFrom(t, c, format.Second, 9); got != 0 {
		t.Errorf("it has term %d", got)
	}
	if err := os.Remove(filepath.Join(c.Dir, stampedFile)); err != nil || startsFrom(t, c, format.Second, 0) != 0 {
		t.Errorf("that state has come back: %v", err)
	}
}

// The folder is, byte for byte, what a roll-back could have left.
func TestAnotherClustersStateIsNotBelievedBeforeTheRaise(t *testing.T) {
	c := newFolder(t)
	startsFrom(t, c, format.First, 5)
	var seen error
	if startsFrom(t, c, format.First, 9) == 9 {
		seen = errors.New("it goes on from the other's state")
	}
	known.Bug(t, "wrong-file-put-back", "the other's state", seen)
}
