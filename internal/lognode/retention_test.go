package lognode

import (
	"regexp"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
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
