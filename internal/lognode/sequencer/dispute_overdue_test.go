package sequencer

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
)

func TestAPaymentDoesNotWaitForASweepThatADisputeHoldsUp(t *testing.T) {
	s := newRig(t, noCache).register()
	rule := func(r cluster.Ruling) {
		s.cluster.SetRuling(cluster.PartitionOf(s.cluster.HashSecret, []byte("ih")), r)
		s.table.Follow(s.cluster)
		s.pass(5 * time.Second)
	}
	untouched := func(a answer) []answer { return []answer{a} }
	s.do("OPEN alice 100", "OPEN bob 5", "HOLD h alice bob 100 EX 1")
	rule(cluster.Ruling{Disputed: true})
	if text := string(s.try("TRANSFER t alice bob 1", untouched).Text); !strings.HasPrefix(text, "UNAVAILABLE") || !strings.Contains(text, "disagree") {
		t.Errorf("during the dispute the reply is %q", text)
	}
	rule(cluster.Ruling{})
	s.want(s.try("TRANSFER t alice bob 1", untouched), 99)
}
