package lognode

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"
)

func TestALogThatStartsOverStillFillsAGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const logBytes = 4 << 20 // an idle log grows by about 1 MiB while the archive waits for ash
		share := filepath.Join(t.TempDir(), "share")
		p := &pair{rig: newRigWith(t, func(c *cluster.Cluster) {
			c.Settings.LogBytes, c.Backup = logBytes, &cluster.Backup{URL: share, Unencrypted: true}
		}, "ash", "chi")}
		repository := must(backuprepo.Create(t.Context(), must(objstore.Open(share)), p.cluster, *p.cluster.Backup))
		hasGap := func() bool {
			time.Sleep(time.Second) // a listing costs more than a second of the cluster
			gaps, _, err := repository.Gaps(t.Context(), backuprepo.Position{})
			check(err)
			return len(gaps) > 0
		}
		p.start(p.cluster.Processes()...)
		p.stream = p.register(1)
		p.await("the log is archived", func() bool { return !p.ash().Backup.Archived.IsZero() })

		check(os.Rename(share, share+".away"))
		archived := p.ash().Voting.Last.Index
		for p.logs["ash/log"].log.Bytes() < logBytes*3/4 {
			p.do(filler)
		}
		p.stop("ash/log")
		missed := p.logs["chi/log"].Status().Voting.Last.Index
		p.writeUntilChiHasTrimmed(archived)
		check(os.Rename(share+".away", share))
		p.await("the archive has a gap", hasGap)
		if p.logs["chi/log"].Status().Base >= missed {
			t.Fatal("the gap goes on beyond ash's log")
		}
		p.writeUntilChiHasTrimmed(missed)

		p.start("ash/log")
		p.await("ash has started over", func() bool { return p.ash().Base > missed })
		p.await("the gap is filled", func() bool { return !hasGap() })
		p.await("ash has freed its old entries", func() bool { return p.logs["ash/log"].log.Bytes() < logBytes*3/4 })
	})
}

func (p *pair) writeUntilChiHasTrimmed(index logpos.Index) {
	for p.logs["chi/log"].Status().Base <= index {
		p.do(filler)
		time.Sleep(100 * time.Millisecond)
	}
}

// Otherwise a restart would not see the reset, and the log would claim the entries that it jumped over.
func TestDroppedEntriesAreGivenUpBeforeTheyCanHideAReset(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		p := &pair{rig: newRigWith(t, func(c *cluster.Cluster) {
			c.Settings.LogBytes, c.Backup = 8*wal.MostBytesSinceReset, &cluster.Backup{URL: filepath.Join(t.TempDir(), "away"), Unencrypted: true}
		}, "ash")}
		p.start(p.cluster.Processes()...)
		p.stream = p.register(1)
		ash := p.logs["ash/log"]
		p.do(filler)
		p.await("the archiver holds dropped entries", func() bool {
			ash.keepForArchive([]protocol.Write{{Reset: ash.log.Last()}})
			return ash.archiver.Load() != nil && ash.archiver.Load().HoldsDropped(true)
		})
		for ash.log.BytesSinceReset() <= wal.MostBytesSinceReset {
			p.do(filler)
		}
		p.await("it has given them up", func() bool { return !ash.archiver.Load().HoldsDropped(true) })
	})
}
