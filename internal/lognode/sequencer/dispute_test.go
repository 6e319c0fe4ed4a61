package sequencer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/reach"
	"holdout/internal/wire"
)

func TestNoCommandOrExpiryUsesADisputedPartition(t *testing.T) {
	for _, key := range []string{"aalice", "ih"} {
		s := newRig(t, noCache).register()
		rule := func(r cluster.Ruling) {
			s.cluster.SetRuling(cluster.PartitionOf(s.cluster.HashSecret, []byte(key)), r)
			s.table.Follow(s.cluster)
		}
		refused := func(reply engine.Reply) bool { return fmt.Sprint(reply) == fmt.Sprint(reach.ReplyDisputed) }
		s.do("OPEN alice 100", "OPEN bob 5", "OPEN carol 0", "HOLD h alice bob 100 EX 1")
		rule(cluster.Ruling{Disputed: true})
		for _, line := range []string{"HOLD h alice bob 100 EX 1", "CAPTURE h", "RELEASE h"} {
			if reply := s.do(line); !refused(reply) {
				t.Errorf("with %s disputed, %s gave %+v", key, line, reply)
			}
		}
		s.want(s.do("CAPTURE h", "TRANSFER other bob carol 1"), 4)

		s.pass(5 * time.Second)
		if !logentry.Urgent(s.stateAt(s.last())["ih"]) {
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

func TestNoRecordIsTakenFromALosingCopy(t *testing.T) {
	for _, story := range []struct {
		name, command         string
		whenAsked, whenAnswer bool // the ruling stands
		left                  int64
	}{
		{"sent along with a hold", "RELEASE h", true, true, 99},
		{"sent along, and repaired before the answer came", "RELEASE h", true, false, 99},
		{"asked for just before the ruling", "TRANSFER t alice bob 1", false, true, 88},
	} {
		t.Run(story.name, func(t *testing.T) {
			s := newRig(t, noCache).register()
			s.storesHaveAll = true
			s.do("OPEN alice 100", "OPEN bob 0", "OPEN rich 5000", "HOLD h alice bob 10", "HOLD g rich bob 10")
			s.pass(time.Second)
			state := s.stateAt(s.last())
			rule := func(stands bool) {
				var r cluster.Ruling
				if stands {
					r = cluster.Ruling{Suspects: s.cluster.Stores("chi"), Trusted: s.cluster.Stores("ash")}
				}
				s.cluster.SetRuling(cluster.PartitionOf(s.cluster.HashSecret, []byte("aalice")), r)
				s.table.Follow(s.cluster)
				s.step()
			}

			rule(story.whenAsked)
			s.send(s.batch(story.command))
			answers, forged := s.takeAnswers(), 0
			for _, a := range answers {
				if m, ok := a.message.(*wire.Fetched); ok && a.to.Place() == "chi" {
					for i, value := range m.Values {
						if bytes.Equal(value, state["aalice"].Value) {
							m.Values[i] = state["arich"].Value
							forged++
						}
					}
				}
			}
			if forged == 0 {
				t.Fatal("the losing copy did not send the account")
			}
			rule(story.whenAnswer)
			s.deliver(answers...)
			s.pass(time.Second)
			s.want(s.do("TRANSFER last alice bob 1"), story.left)
		})
	}
}
