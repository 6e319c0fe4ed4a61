package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
)

// The store has its files open, so it runs on without noticing what became of their names.
func TestAFileThatIsLostWhileTheStoreRunsDoesNotCostTheIntactCheckpoint(t *testing.T) {
	t.Parallel()
	noise := func(b []byte) []byte { rand.NewChaCha8([32]byte{}).Read(b); return b }
	emptied := func([]byte) []byte { return []byte{} }
	for name, harm := range map[string]struct {
		file   string
		change func([]byte) []byte
	}{
		"the ids are missing":     {".records", removed},
		"the ids are replaced":    {".records", noise},
		"the ids are emptied":     {".records", emptied},
		"a table is missing":      {".sst", removed},
		"a table is replaced":     {".sst", noise},
		"a table is emptied":      {".sst", emptied},
		"the MANIFEST is emptied": {db.ManifestPrefix, emptied},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			c := newOnlyCopy(t)
			c.tuning.ChecksumScanRest = 1000 * time.Hour // in a large database it takes hours to come by
			s := c.stopped.restartOn(c.disk)
			s.await(c.Last())
			c.change(c.newest(c.data, harm.file), harm.change)
			time.Sleep(3 * checkpoint.IdleFlushes * c.tuning.FlushEvery)

			s = s.restartOn(s.crash())
			time.Sleep(time.Second)
			s.await(c.Last())
			c.expectSiteAt([]*running{s}, c.Last())
		}))
	}
}

func TestACheckpointThatFindsAFileMissingHasTheStoreMendedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newOnlyCopy(t)
		c.tuning.ChecksumScanRest = 1000 * time.Hour
		s := c.stopped.restartOn(c.disk)
		s.await(c.Last())
		c.change(c.paths(c.data, ".records")[0], removed)
		time.Sleep(3 * checkpoint.IdleFlushes * c.tuning.FlushEvery)

		s.await(c.Last())
		if err := s.databases.Current().VerifyFiles(t.Context(), func(string) bool { return true }); err != nil {
			t.Fatal(err)
		}
		c.expectSiteAt([]*running{s}, c.Last())
	})
}
