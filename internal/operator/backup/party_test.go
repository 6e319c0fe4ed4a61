package backup

import (
	"context"
	"io"
	"strings"
	"testing"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

func TestEvidenceComesFromOnePartyAlone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		env := simtest.NewEnv(t)
		c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 3, env.FirstPort)
		for p := range cluster.Partition(10) {
			c.SetRuling(p, cluster.Ruling{Disputed: true, Suspects: c.Stores("ash")})
		}
		f := &pretence{trouble: func(cluster.Process, string) error { return nil }, pinned: map[cluster.Process]logpos.Index{}}
		living, dead := c.Stores("ash")[:2], c.Stores("ash")[2]
		for i, name := range living {
			stock := storeapi.Stock{Applied: logpos.Index(100 + i), Partitions: cluster.AllPartitions()}
			mux := f.store(name, stock)
			storeapi.Evidence.Handle(mux, func(context.Context, struct{}) (storeapi.Stock, error) { return stock, nil })
			env.ServeAdmin(t, c, name, mux)
		}
		pin := func(from string) (*source, error) {
			return pinSource(t.Context(), env.AdminClient(c), Options{Site: from, Disputed: true, Log: io.Discard})
		}
		for _, name := range living {
			if s, err := pin(string(name)); err != nil {
				t.Errorf("%s cannot be saved: %v", name, err)
			} else if foreign := c.Disputed.Without(s.shares[name]); foreign.Len() > 0 {
				t.Errorf("the evidence of %s has partitions %v of another store", name, foreign)
			}
		}
		if _, err := pin(string(dead)); err == nil {
			t.Error("the other stores stand in for a party that is down")
		}
		if _, err := pin("ash"); err == nil || !strings.Contains(err.Error(), "--from STORE") {
			t.Errorf("a site of several parties gets %v", err)
		}
	})
}
