package lognode

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/process"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"
)

func TestAnotherLogsSegmentIsDamage(t *testing.T) {
	t.Parallel()
	chi, ash := logConfig(t, "chi/log"), logConfig(t, "ash/log")
	twin := chi
	theirs := chi.Layout.Current().Clone()
	theirs.ID, twin.Layout = "another", cluster.NewLive(theirs)
	segmentOf := func(cfg process.Config, stamp uint32) []byte {
		dir := t.TempDir()
		log := must(wal.Open(dir, wal.Options{Stamp: stamp}))
		check(errors.Join(log.Append([]protocol.Write{firstWrite(cfg)}), log.Close()))
		return must(os.ReadFile(must(filepath.Glob(filepath.Join(dir, "*.log")))[0]))
	}
	dir := filepath.Join(chi.Dir, logFolder)
	putLast := func(what string, segment []byte, want error) {
		t.Helper()
		check(os.WriteFile(slices.Max(must(filepath.Glob(filepath.Join(dir, "*.log")))), segment, 0o600))
		log, err := openLog(chi)
		if err == nil {
			check(log.Close())
		}
		if !errors.Is(err, want) {
			t.Errorf("%s: %v", what, err)
		}
	}
	putLast("another cluster's", segmentOf(twin, twin.Stamp()), wal.ErrDamaged)
	putLast("a neighbour's", segmentOf(ash, ash.Stamp()), wal.ErrDamaged)
	putLast("another cluster's by 1.1.0", segmentOf(twin, 0), wal.ErrDamaged)
	putLast("its own", segmentOf(chi, chi.Stamp()), nil)

	asLeftBy110 := func() {
		check(os.RemoveAll(dir))
		check(must(wal.Open(dir, wal.Options{})).Close())
	}
	asLeftBy110()
	putLast("a neighbour's by 1.1.0, before the first start", segmentOf(ash, 0), wal.ErrDamaged)
	asLeftBy110()
	putLast("its own by 1.1.0", segmentOf(chi, 0), nil)
}

func TestSegmentsThatWereWrittenDuringARollbackAreBelieved(t *testing.T) {
	t.Parallel()
	chi := logConfig(t, "chi/log")
	log := must(wal.Open(filepath.Join(chi.Dir, logFolder), wal.Options{LogBytes: 1})) // without a stamp, as in 1.1.0
	state, _ := log.State()
	for range 10 {
		state.Term++
		check(log.Append([]protocol.Write{{State: state}}))
	}
	check(log.Close())
	for range 2 {
		log = must(openLog(chi))
		if got, _ := log.State(); got.Term != state.Term || log.Shed(0) != nil {
			t.Errorf("it has term %d of %d, or tells of damage", got.Term, state.Term)
		}
		check(log.Close())
	}
}

// logConfig is that of a log with a newly formatted folder, which is never run.
func logConfig(t *testing.T, self cluster.Process) process.Config {
	cfg := process.Config{
		Layout: cluster.NewLive(cluster.Loopback([]string{"chi", "ash"}, []string{"nyc"}, 1, 7000)),
		Self:   self, Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	}
	check(Format(cfg))
	return cfg
}
