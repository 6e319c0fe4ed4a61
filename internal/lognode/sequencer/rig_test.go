package sequencer

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/lognode/copies"
	"holdout/internal/lognode/logtime"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	gateway = cluster.Process("nyc/gateway")
	epoch   = engine.Time(1_800_000_000 * time.Second)
)

// rig is a sequencer's whole world, moved by hand: a log, two sites' stores
// that are at one position, and a network that delivers only when told to.
type rig struct {
	releasedAfter []time.Duration

	t       testing.TB
	cluster *cluster.Cluster
	limits  Limits
	seq     *Sequencer

	now             voting.Time
	wallOffset      engine.Time
	active, stamped format.Version // stamped is that of the last entry
	log             []wire.Applied // entry i is log[i-2]: 1 is the genesis
	released        logpos.Index
	applied         logpos.Index
	table           *copies.Table
	deadSite        string
	storeLimit      int // the bytes of values above which a store says TooLarge

	holdLag, holdMargin time.Duration
	moment              func() logtime.Moment // or nil, if all is proven
	logged              wire.Logged
	writeGap            time.Duration

	unleased, refusing, frozen bool
	congested, gathering       bool
	largestEntry               int
	storesHaveAll              bool // so each sends the accounts of its holds along

	resident   func(key []byte) bool // which keys the log has in memory, or nil for none
	residentAt logpos.Index

	meddleWithHolds func(*wire.Fetched) // changes each list of a payer's holds, or is nil

	questions  []answer // to stores, not yet answered
	replies    []*wire.Replies
	registered []engine.StreamID
	cancelled  []uint64
}

func newRig(t testing.TB, tune ...func(*Limits)) *rig {
	c := cluster.Loopback([]string{"chi", "ash"}, []string{"nyc"}, 2, 1000)
	r := &rig{t: t, cluster: c, limits: DefaultLimits(), released: 1, applied: 1, table: copies.NewTable(c, "chi"), storeLimit: engine.MaxBytes}
	for _, f := range tune {
		f(&r.limits)
	}
	r.elect(1)
	return r
}

// noCache makes every key that the stores have need a fetch.
func noCache(l *Limits) { l.CachedBytes = 0 }

func (r *rig) last() logpos.Index { return logpos.Index(len(r.log)) + 1 }

// elect starts a new leader, whose log ends at last.
func (r *rig) elect(last logpos.Index) {
	r.log = r.log[:last-1]
	tail := Tail{Floor: r.applied, Entries: slices.Clone(r.log[r.applied-1:])}
	if last > 1 {
		tail.Last = engine.Entry{Times: r.log[last-2].Times, Writes: r.log[last-2].Writes}
	}
	r.seq = New(Config{Limits: r.limits, IDRetention: time.Hour, HashSecret: r.cluster.HashSecret, FirstFetch: uint64(r.now), Tail: tail, Resident: r,
		Spawn:    func(help func()) { go help() },
		Released: func(after time.Duration) { r.releasedAfter = append(r.releasedAfter, after) }}, r, r.now)
	r.now += time.Millisecond
}

func (r *rig) Applied() logpos.Index { return r.residentAt }

func (r *rig) Supply(records *engine.Table, numbers []uint32, from logpos.Index, _ logpos.Term) []uint32 {
	if r.resident == nil || r.residentAt < from {
		return numbers
	}
	state := r.stateAt(r.residentAt)
	return slices.DeleteFunc(numbers, func(number uint32) bool {
		key := records.Keys()[number]
		if r.resident(key) {
			records.Set(number, state[string(key)].Value)
		}
		return r.resident(key)
	})
}

func (r *rig) Propose(data []byte) (logpos.Index, error) {
	if r.refusing {
		return 0, errors.New("refused")
	}
	e, err := logentry.DecodeEntry(data)
	if err != nil {
		r.t.Fatal(err)
	}
	if n := len(r.log); n > 0 && (e.Time <= r.log[n-1].Time || e.Writes < r.log[n-1].Writes) {
		r.t.Fatalf("time %d and %d writes follow time %d and %d writes", e.Time, e.Writes, r.log[n-1].Time, r.log[n-1].Writes)
	}
	r.stamped = e.Format
	r.log = append(r.log, wire.Applied{Position: logpos.Position{Index: r.last() + 1}, Times: e.Times, Writes: e.Writes, Effects: e.Effects})
	return r.last(), nil
}

func (r *rig) Send(to cluster.Process, m wire.Message) {
	switch m := m.(type) {
	case *wire.Replies:
		if to == gateway {
			sent, err := wire.Decode(wire.Encode(m))
			if err != nil {
				r.t.Fatal(err)
			}
			r.replies = append(r.replies, sent.(*wire.Replies))
		}
	case *wire.Cancel:
		r.cancelled = append(r.cancelled, m.IDs...)
	case *wire.Registered:
		r.registered = append(r.registered, m.Stream)
	default:
		r.questions = append(r.questions, answer{to, m})
	}
}

func (r *rig) conditions() Conditions {
	for _, p := range r.cluster.Processes() {
		if p.Place() != r.deadSite {
			r.table.Observe(r.now, p, wire.Report{Applied: logpos.Position{Index: r.applied}, Serving: true, Serves: r.cluster.PartitionsOf(p)})
		}
	}
	routes := r.table.Routes(r.now, nil)
	routes.Logged, routes.WriteGap = r.logged, r.writeGap
	var moment logtime.Moment
	if r.moment != nil {
		moment = r.moment()
	}
	return Conditions{
		Now: r.now, LogTime: epoch + engine.Time(r.now) + r.wallOffset, Format: r.active, Routes: routes,
		Released: r.released, Admitted: !r.unleased, Frozen: r.frozen, LargestEntry: r.largestEntry, Congested: r.congested, Writable: !r.unleased && !r.frozen,
		HoldLag: r.holdLag, HoldMargin: r.holdMargin, Gathering: r.gathering, Moment: moment,
	}
}

func (r *rig) step() {
	for r.seq.Step(r.conditions()) {
	}
}

func (r *rig) tick() {
	r.now += TickEvery
	r.seq.Tick(r.conditions())
	r.step()
}

func (r *rig) release() {
	r.released = r.last()
	r.step()
}

func (r *rig) apply() {
	r.applied = r.released
	r.step()
}

func (r *rig) stateAt(index logpos.Index) map[string]engine.Effect {
	state := map[string]engine.Effect{}
	for _, entry := range r.log[:index-1] {
		for _, e := range entry.Effects {
			state[string(e.Key)] = e
		}
	}
	return state
}

// answerTo is what a store at the given position would say.
func (r *rig) answerTo(q answer, at logpos.Index) answer {
	state := r.stateAt(at)
	if n, ok := q.message.(*wire.Nominate); ok {
		return answer{q.to, nomineesIn(state, n)}
	}
	f := q.message.(*wire.Fetch)
	if f.Postings != nil {
		page := holdsIn(state, at, f)
		if r.meddleWithHolds != nil {
			r.meddleWithHolds(page)
		}
		return answer{q.to, page}
	}
	fetched, bytes := &wire.Fetched{ID: f.ID, At: at}, 0
	for i, key := range f.Keys {
		value, _ := schema.Abridge(key, state[string(key)].Value, f.Limit(i))
		fetched.Values, bytes = append(fetched.Values, value), bytes+len(value)
	}
	for _, key := range f.Keys {
		for _, account := range schema.AccountsOfHold(key, state[string(key)].Value) {
			if r.storesHaveAll {
				fetched.Keys, fetched.Values = append(fetched.Keys, account), append(fetched.Values, state[string(account)].Value)
			}
		}
	}
	if bytes > r.storeLimit && len(f.Keys) > 1 {
		fetched = &wire.Fetched{ID: f.ID, TooLarge: true}
	}
	return answer{q.to, fetched}
}

// nomineesIn answers in one slice.
func nomineesIn(state map[string]engine.Effect, n *wire.Nominate) *wire.Nominees {
	nominees, through := &wire.Nominees{Holds: n.Holds}, n.Until
	for _, key := range slices.Sorted(maps.Keys(state)) {
		switch e := state[key]; {
		case e.Due == 0 || e.Due > n.Until || !n.Partitions.Has(cluster.PartitionOf(cluster.KnownSecret, e.Key)):
		case logentry.Urgent(e) == n.Holds:
			nominees.Keys = append(nominees.Keys, e.Key)
		case e.Key[0] == engine.NamespaceID:
			through = min(through, e.Due-1)
		}
	}
	if n.ID != 0 {
		nominees.ID, nominees.Total, nominees.Through = n.ID, uint64(len(nominees.Keys)), through
	}
	return nominees
}

// takeAnswers has the live stores answer now, and leaves the delivery to the caller.
func (r *rig) takeAnswers() (answers []answer) {
	for _, q := range r.questions {
		if q.to.Place() != r.deadSite {
			answers = append(answers, r.answerTo(q, r.applied))
		}
	}
	r.questions = nil
	return answers
}

func (r *rig) deliver(answers ...answer) {
	for _, a := range answers {
		r.seq.Receive(a.to, a.message, 0)
	}
	r.step()
}

// fetch answers questions until there are no more.
func (r *rig) fetch() {
	for len(r.questions) > 0 {
		r.deliver(r.takeAnswers()...)
	}
}

// settle lets everything run its course, within one tick.
func (r *rig) settle() {
	for again := true; again; again = len(r.questions) > 0 || r.applied < r.last() {
		r.fetch()
		r.release()
		r.apply()
	}
}

func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.tick()
		r.settle()
	}
}

// stream plays a gateway.
type stream struct {
	*rig
	id   engine.StreamID
	sent uint64
}

func (r *rig) register() *stream {
	r.seq.Receive(gateway, &wire.Register{}, 0)
	r.step()
	r.settle()
	return &stream{rig: r, id: r.registered[len(r.registered)-1]}
}

func (r *rig) parse(line string) engine.Command {
	var args [][]byte
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(word))
	}
	c, err := engine.Parse(args)
	if err != nil {
		r.t.Fatal(err)
	}
	return c
}

// batch numbers a batch, and does not send it.
func (s *stream) batch(lines ...string) *wire.Batch {
	s.sent++
	b := &wire.Batch{Stream: s.id, Number: s.sent}
	for _, line := range lines {
		b.Commands = append(b.Commands, s.parse(line))
	}
	return b
}

// list does what the goroutine of a gateway's connection does with a batch.
func (r *rig) list(b *wire.Batch) *Listed {
	sent := *b
	sent.Commands = slices.Clone(b.Commands)
	listed := List(&sent, r.seq.secret)
	listed.LookUp(r, r.seq.term, cluster.PartitionSet{})
	return listed
}

func (r *rig) send(b *wire.Batch) *wire.Batch {
	r.seq.Receive(gateway, r.list(b), 0)
	r.step()
	return b
}

// do runs a batch to its end, and returns its last reply.
func (s *stream) do(lines ...string) engine.Reply {
	s.t.Helper()
	b := s.send(s.batch(lines...))
	s.settle()
	return s.replyTo(b)
}

func (r *rig) answersTo(b *wire.Batch) (found []*wire.Replies) {
	for _, m := range r.replies {
		if m.Stream == b.Stream && m.Number == b.Number {
			found = append(found, m)
		}
	}
	return found
}

func (r *rig) replyTo(b *wire.Batch) engine.Reply {
	r.t.Helper()
	found := r.answersTo(b)
	if len(found) == 0 {
		r.t.Fatalf("batch %d has no answer", b.Number)
	}
	replies := found[len(found)-1].Replies
	return replies[len(replies)-1]
}

func (r *rig) want(got engine.Reply, want int64) {
	r.t.Helper()
	if got.Kind != engine.KindInteger || got.Int != want {
		r.t.Fatalf("the reply is %d %q, want %d", got.Int, got.Text, want)
	}
}

func (r *rig) wantUnanswered(b *wire.Batch, why string) {
	r.t.Helper()
	if len(r.answersTo(b)) > 0 {
		r.t.Fatalf("batch %d was answered %s", b.Number, why)
	}
}
