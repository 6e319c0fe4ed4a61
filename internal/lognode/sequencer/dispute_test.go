package sequencer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

func TestNoCommandOrExpiryUsesADisputedPartition(t *testing.T) {
	for _, key := range []string{"aalice", "ih"} {
		s := newRig(t, noCache).register()
		rule := func(r cluster.Ruling) {
			s.cluster.SetRuling(cluster.PartitionOf(s.cluster.HashSecret, []byte(key)), r)
			s.table.Follow(s.cluster)
		}
		refused := func(reply engine.Reply) bool { return fmt.Sprint(reply) == fmt.Sprint(engine.ReplyDisputed) }
		s.do("OPEN alice 100", "OPEN bob 5", "OPEN carol 0", "HOLD h alice bob 100 EX 1")
		rule(cluster.Ruling{Disputed: true})
		for _, line := range []string{"HOLD h alice bob 100 EX 1", "CAPTURE h", "RELEASE h"} {
			if reply := s.do(line); !refused(reply) {
				t.Errorf("with %s disputed, %s gave %+v", key, line, reply)
			}
		}
		s.want(s.do("CAPTURE h", "TRANSFER other bob carol 1"), 4)

		s.pass(5 * time.Second)
		if !engine.Urgent(s.stateAt(s.last())["ih"]) {
			t.Errorf("with %s disputed, the hold has expired", key)
		}
		if reply := s.do("TRANSFER t alice bob 1"); !strings.HasPrefix(string(reply.Text), "UNAVAILABLE") {
			t.Errorf("with %s disputed, a payment of money that should be free gave %+v", key, reply)
		}

		// Its records are fetched during the dispute, and it runs afterwards.
		b := s.send(s.batch("HOLD h alice bob 100 EX 1"))
		rule(cluster.Ruling{})
		s.pass(2 * time.Second)
		if reply := s.replyTo(b); !refused(reply) {
			t.Errorf("a command ran on the records of a disputed copy, and gave %+v", reply)
		}
		s.want(s.do("TRANSFER t alice bob 1"), 99)
	}
}
