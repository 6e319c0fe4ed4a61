package witness

import (
	"errors"
	"os"
	"testing"

	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
)

func TestNoStateInAnUnlinkedFileCountsAsSaved(t *testing.T) {
	dir := t.TempDir()
	guard := datadir.NewGuard(dir, Needs)
	folder, err := datadir.Open(guard, dir, "ours", "nyc/witness")
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	s, _, _, err := openSlots(guard, dir, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	state := voting.WitnessGenesis(1)
	if err := errors.Join(s.save(state), os.Remove(s.path)); err != nil {
		t.Fatal(err)
	}
	if err := s.save(state); !errors.Is(err, datadir.ErrLost) {
		t.Errorf("the next save gave %v", err)
	}
}
