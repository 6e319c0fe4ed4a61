package lognode

import (
	"testing"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/operator/setup"
	"holdout/internal/wire"
)

// startWithUsers gives the only log a file of users, though its connections have no keys.
func startWithUsers(t *testing.T, active format.Version) (*rig, *certs.Ring) {
	const self = "ash/log"
	r := newRigWith(t, func(c *cluster.Cluster) { c.Format = active }, "ash")
	office := setup.Office{Keys: certs.Folder(t.TempDir() + "/keys")}
	check(office.Found(r.cluster))
	check(office.AddUser("leaver", users.ReadWrite))
	log := must(Open(r.config(self)))
	log.keys, r.logs[self] = must(certs.Open(office.Keys, r.cluster.ID, self)), log
	r.run(self, log.Run)
	r.start(append(r.cluster.Stores("ash"), "nyc/witness")...)
	return r, log.keys
}

// answerTo gives the first answer to a batch or a read.
func (r *rig) answerTo(request wire.Message) (answer wire.Message) {
	r.t.Helper()
	r.ask(transport.Bulk, func() wire.Message { return request }, func(m wire.Message) bool {
		switch m.(type) {
		case *wire.Replies, *wire.Fetched, *wire.Users:
			answer = m
		}
		return answer != nil
	})
	return answer
}

func TestALogTurnsAwayRequestsThatNameAnOlderFileOfUsers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, ring := startWithUsers(t, format.Fifth)
		stream, old, newer := r.register(1), ring.Users().Serial(), ring.Users().Without("leaver")
		increment := func(number uint64, serial int64) *wire.Batch {
			return &wire.Batch{Stream: stream, Number: number, Commands: []engine.Command{parse("INCR n")}, Users: serial}
		}
		expectCount := func(batch *wire.Batch, want int64) {
			t.Helper()
			answer := r.answerTo(batch)
			if replies, ok := answer.(*wire.Replies); !ok || replies.Replies[0].Int != want {
				t.Fatalf("batch %d gets %+v, and not %d", batch.Number, answer, want)
			}
		}
		expectCount(increment(1, old), 1)

		ring.HeedUsers("chi/log", newer)
		keys, term := engine.Missing([]engine.Command{parse("GET n")}, engine.Records{}), r.logs["ash/log"].standing().Term
		for _, request := range []wire.Message{
			increment(2, old), increment(2, 0), increment(1, old),
			&wire.Read{ID: 1, Term: term, Keys: keys, Users: old},
			&wire.Read{ID: 2, Term: term, Postings: &wire.PostingQuery{}, Users: old},
			&wire.Read{ID: 3, Keys: keys, Local: &wire.LocalRead{}, Users: old},
		} {
			answer := r.answerTo(request)
			if shown, ok := answer.(*wire.Users); !ok || shown.Of != "chi/log" || shown.Text != string(newer.Marshal()) {
				t.Fatalf("%+v gets %+v", request, answer)
			}
		}

		expectCount(increment(1, newer.Serial()), 1) // from its record
		changed := increment(2, newer.Serial())
		changed.Commands = []engine.Command{parse("INCRBY n 10")}
		expectCount(changed, 11)
	})
}

func TestALogTurnsNobodyAwayBeforeGatewaysCanNameTheirFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, _ := startWithUsers(t, format.Fourth)
		answer := r.answerTo(&wire.Batch{Stream: r.register(1), Number: 1, Commands: []engine.Command{parse("INCR n")}})
		if _, ok := answer.(*wire.Replies); !ok {
			t.Fatalf("the batch gets %+v", answer)
		}
	})
}
