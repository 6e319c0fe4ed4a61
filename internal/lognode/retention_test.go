package lognode

import (
	"regexp"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
)

func TestANewClusterWhoseFileOmitsTheRetentionKeepsIDsFor35Days(t *testing.T) {
	simtest.Run(t, testANewClusterWhoseFileOmitsTheRetentionKeepsIDsFor35Days)
}

func testANewClusterWhoseFileOmitsTheRetentionKeepsIDsFor35Days(t *testing.T) {
	r := newRigWith(t, func(c *cluster.Cluster) {
		c.Settings.LogBytes = 64 << 20
		c.Settings = must(cluster.Parse(regexp.MustCompile(`id_retention.*`).ReplaceAll(must(c.Marshal()), nil))).Settings
	}, "ash", "chi", "dal")
	for start := range 2 {
		r.start(r.cluster.Processes()...)
		r.write(r.register(uint64(start+1)), 1, "SET k v")
		for _, log := range r.logs { // the rig's gateway tells no setting, and the retention can fall only once all have
			log.hearRetention("nyc/gateway", retentions{ids: r.cluster.Settings.IDRetention})
		}
		time.Sleep(2 * time.Second)
		var status logapi.RetentionStatus
		r.await("a leader tells the retention", func() bool {
			for _, log := range r.logs {
				if status = log.Status().IDRetention; status.Seconds > 0 {
					return true
				}
			}
			return false
		})
		if status.Seconds != 35*24*60*60 || len(status.Differing) > 0 {
			t.Fatalf("after %d restarts, the retention is %+v", start, status)
		}
		for p := range r.stops {
			r.stop(p)
		}
	}
}

func TestARetentionFallsOnlyIfEveryFileStatesAShorterOne(t *testing.T) {
	const ids, postings = 100 * time.Hour, 1000 * time.Hour
	stating := func(ids, postings time.Duration) func(*cluster.Settings) {
		return func(s *cluster.Settings) { s.IDRetention, s.PostingRetention = ids, postings }
	}
	omitting := (*cluster.Settings).OmitRetentions
	for name, c := range map[string]struct {
		format        format.Version
		most, gateway func(*cluster.Settings)
		want          retentions
	}{
		"all state shorter ones":    {format.Newest, stating(ids/2, postings/2), stating(ids/2, postings/2), retentions{ids / 2, postings / 2}},
		"all omit both":             {format.Newest, omitting, omitting, retentions{ids, postings}},
		"all omit that of postings": {format.Newest, stating(ids/2, 0), stating(ids/2, 0), retentions{ids / 2, postings}},
		"one omits both":            {format.Newest, stating(ids/2, postings/2), omitting, retentions{ids, postings}},
		"postings go with the ids":  {format.Fourth, stating(ids/2, postings), stating(ids/2, postings), retentions{ids, ids}},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRigWith(t, func(layout *cluster.Cluster) {
				layout.Format, layout.Settings.LogBytes = c.format, 64<<20
				stating(ids, postings)(&layout.Settings)
			}, "ash")
			var inForce retentions
			for start, gateway := range []func(*cluster.Settings){stating(ids, postings), c.gateway} {
				r.start(r.cluster.Processes()...)
				r.write(r.register(uint64(start+1)), 1, "SET k v")
				own := r.cluster.Clone()
				gateway(&own.Settings)
				var told retentions
				told.ids, told.postings = own.RetentionSettings()
				for _, log := range r.logs {
					log.hearRetention("nyc/gateway", told)
					time.Sleep(3 * time.Second)
					status := log.Status()
					inForce = retentions{time.Duration(status.IDRetention.Seconds) * time.Second, time.Duration(status.PostingRetention.Seconds) * time.Second}
				}
				for p := range r.stops {
					r.stop(p)
				}
				c.most(&r.cluster.Settings)
			}
			if inForce != c.want {
				t.Errorf("%+v are in force, want %+v", inForce, c.want)
			}
		}))
	}
}
