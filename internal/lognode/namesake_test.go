package lognode

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/process"
	"holdout/internal/voting"
	"holdout/internal/wal"
)

func TestAnotherLogsSegmentIsDamage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "chi", "ash")
	chi, ash := r.config("chi/log"), r.config("ash/log")
	twin := chi
	theirs := chi.Layout.Current().Clone()
	theirs.ID, twin.Layout = "another", cluster.NewLive(theirs)
	segmentOf := func(cfg process.Config, stamp uint32) []byte {
		dir := t.TempDir()
		log := must(wal.Open(dir, wal.Options{Stamp: stamp}))
		check(errors.Join(log.Append([]voting.Write{firstWrite(cfg)}), log.Close()))
		return must(os.ReadFile(must(filepath.Glob(filepath.Join(dir, "*.log")))[0]))
	}
	dir := filepath.Join(chi.Dir, logFolder)
	put := func(what string, segment []byte, want error) {
		t.Helper()
		check(os.WriteFile(must(filepath.Glob(filepath.Join(dir, "*.log")))[0], segment, 0o600))
		log, err := openLog(chi)
		if err == nil {
			check(log.Close())
		}
		if !errors.Is(err, want) {
			t.Errorf("%s: %v", what, err)
		}
	}
	runFirstRelease := func() {
		log := must(wal.Open(dir, wal.Options{})) // which removes all spares
		check(log.Close())
	}
	put("its own", segmentOf(chi, chi.Stamp()), nil)
	put("another cluster's", segmentOf(twin, twin.Stamp()), wal.ErrDamaged)
	put("a neighbour's", segmentOf(ash, ash.Stamp()), wal.ErrDamaged)
	put("another cluster's by 1.0.0", segmentOf(twin, 0), wal.ErrDamaged)

	runFirstRelease()
	own := segmentOf(chi, 0)
	put("its own by 1.0.0", own, nil)
	put("another cluster's by 1.0.0, for its own by 1.0.0", segmentOf(twin, 0), wal.ErrDamaged)
	put("its own by 1.0.0 again", own, nil)

	runFirstRelease()
	put("a neighbour's by 1.0.0, before the first start", segmentOf(ash, 0), wal.ErrDamaged)
}
