package archiver

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lab/backuptest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
)

// A keyStorm has the archivers of an encrypted repository meet changes of key, gaps and recoveries, while prunes run beside them.
type keyStorm struct {
	*rig
	dice    *rand.Rand
	key     *age.X25519Identity
	retired *cluster.Backup
}

func runKeyStorm(t *testing.T, seed uint64) {
	s := &keyStorm{rig: newRig(t), dice: rand.New(rand.NewPCG(seed, 0))}
	s.retired = s.newKey()
	s.restartAll(backuptest.NewBucket(), s.newKey())
	s.snapshot()
	s.pass(20 * time.Second)
	recovery := func() { s.elect(logpos.Term(max(s.history.Term.Era()+1, logpos.FirstEra) * logpos.EraTerms)) }
	events := []func(){s.changeKeys, s.returnWithRetiredKeys, s.returnAndTrim, s.returnAndStartOver, s.outlastTheLogs, recovery}
	for range 3 {
		stopPruning := s.keepPruning(time.Duration(s.dice.IntN(60)) * time.Second)
		events[s.dice.IntN(len(events))]()
		s.storesAnswer.Store(true)
		s.pass(gapAfter + 4*snapshotAfter + 15*time.Second)
		s.storesAnswer.Store(false)
		s.expectFresh(10*time.Second, 3*time.Second)
		stopPruning()
		s.expectRestoreWithTheKeyAlone()
	}
}

func (s *keyStorm) newKey() *cluster.Backup {
	var err error
	s.key, err = age.GenerateX25519Identity()
	s.must(err)
	return &cluster.Backup{URL: "/memory", Recipients: []string{s.key.Recipient().String()}}
}

func (s *keyStorm) keepPruning(keep time.Duration) (stop func()) {
	keyless, err := backuprepo.Open(s.t.Context(), s.bucket.With(func(_, _ string) error { time.Sleep(170 * time.Millisecond); return nil }))
	s.must(err)
	ctx, cancel := context.WithCancel(s.t.Context())
	var pruning sync.WaitGroup
	pruning.Go(func() {
		for clock.Sleep(ctx, 20*time.Second) {
			_, _ = keyless.Prune(ctx, backuprepo.PruneOptions{Now: time.Now(), Keep: keep}) // it may refuse
		}
	})
	return func() { cancel(); pruning.Wait() }
}

func (s *keyStorm) restart(name string, settings *cluster.Backup) {
	site := s.sites[name]
	site.stop()
	site.settings = settings
	site.silent.Store(false)
	site.start(name)
}

func (s *keyStorm) changeKeys() {
	next := s.newKey()
	for _, i := range s.dice.Perm(len(s.sites)) {
		name := s.history.Cluster.Sites[i].Name
		s.restart(name, next)
		if s.pass(time.Duration(3+s.dice.IntN(10)) * time.Second); s.sites[name].Status().Doubt == "" {
			s.t.Errorf("%s does not say that a restore may need both keys", name)
		}
	}
	s.retired, s.history.Cluster.Backup = s.history.Cluster.Backup, next
	s.snapshot()
}

func (s *keyStorm) returnWithRetiredKeys() {
	s.leaveAGap()
	s.restart("ash", s.retired)
	s.pass(time.Duration(10+s.dice.IntN(20)) * time.Second)
	s.restart("ash", s.history.Cluster.Backup)
}

// returnAndTrim has the only log with a gap's entries trim all that its archiver allows.
func (s *keyStorm) returnAndTrim() {
	ash := s.leaveAGap()
	returned, before := s.released().Index, s.segments()
	s.restart("ash", s.history.Cluster.Backup)
	for range 15 {
		ash.base.Store(uint64(max(ash.Base().Index, min(returned, ash.Spares(false)))))
		s.pass(time.Second)
	}
	if s.best().Gap {
		s.t.Error("the log has not filled the gap")
	}
	for _, added := range s.segments() {
		if end := s.sites["chi"].Base().Index; !slices.Contains(before, added) && added.After < end && end < added.Last.Index {
			s.t.Errorf("%+v goes on beyond the gap, which ends at %d", added, end)
		}
	}
}

func (s *keyStorm) returnAndStartOver() {
	ash, former := s.leaveAGap(), &site{rig: s.rig}
	s.restart("ash", s.history.Cluster.Backup)
	former.base.Store(ash.base.Swap(uint64(s.released().Index)))
	ash.KeepDropped(former, s.sites["chi"].Base().Index+logpos.Index(s.dice.IntN(200)))
	if s.pass(15 * time.Second); s.best().Gap || ash.HoldsDropped(true) {
		s.t.Errorf("the log has not filled the gap, or still holds its old entries: %+v", s.best())
	}
}

func (s *keyStorm) segments() []backuprepo.Segment {
	catalog, err := s.repository().Catalog(s.t.Context())
	s.must(err)
	return catalog.Segments
}

func (s *keyStorm) expectRestoreWithTheKeyAlone() {
	ctx, status := s.t.Context(), s.best()
	reader, err := backuprepo.Open(ctx, s.bucket, s.key)
	s.must(err)
	p, err := reader.Resolve(ctx, backuprepo.Target{})
	s.must(err)
	s.must(p.Records(ctx, cluster.AllPartitions(), func(_, _ []byte) error { return nil }))
	if status.Doubt != "" || p.Position.Time().Before(status.Restorable) || p.At != s.entries()[p.At.Index].Moment {
		s.t.Errorf("a restore reaches %+v, and the status is %+v", p.At, status)
	}
}
