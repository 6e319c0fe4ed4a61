package engine

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"holdout/internal/engine/logentry"
	"holdout/internal/engine/overlay"
	"holdout/internal/format"
	"holdout/internal/keyhash"
)

var stagedSeeds = flag.Uint64("staged-seeds", 8, "how many histories TestNoStageChangesAReplyOrAnEntry tries")

// settings is what a leader tells its executor.
type settings interface {
	Activate(format.Version)
	Advance(Time)
	AddUptime(time.Duration)
	SetHoldsOverdue(bool)
	SetHoldClock(lag, margin time.Duration)
	SetSkew(Skew)
	RefuseGrowth(string)
	EnterEra(uint64)
	ResumeExpiry()
	SetProof(Time, bool)
	Register() StreamID
}

// reference is an executor that has no stages. Its base has every entry.
type reference interface {
	settings
	Run(Command) Reply
	Finish() Entry
	TakeEarliestHoldDue() Time
	runPart(b Batch, ready func(int) bool) ([]byte, Outcome)
}

type unstaged struct {
	*Executor
	parkings map[StreamID]*Parking
}

func newUnstaged(base View, last Entry) reference {
	x := NewExecutor(base, last, stagedRetention, stagedSecret)
	x.Interpret(lineByLine{})
	return unstaged{x, map[StreamID]*Parking{}}
}

func (u unstaged) runPart(b Batch, ready func(int) bool) ([]byte, Outcome) {
	if u.parkings[b.Stream] == nil {
		u.parkings[b.Stream] = new(Parking)
	}
	return u.RunPart(b, u.parkings[b.Stream], ready)
}

const stagedRetention = 20 * time.Second

var stagedSecret = keyhash.Secret{1, 2}

// stagedJob is a batch whose table another goroutine prepares, while the executor goes on.
type stagedJob struct {
	batch  Batch
	listed sync.WaitGroup
	table  *Table
	asOf   int // the store had so many entries, or more
}

type stagedStream struct {
	last            Batch
	waiting, parked []*stagedJob
}

// stagedRun is one history, on a leader and on a reference.
type stagedRun struct {
	*traffic
	calm         bool // nearly all commands have steps, as under the usual load
	newReference func(View, Entry) reference
	reference    reference
	current      storedRecords
	leader       unstaged
	streams      [3]stagedStream
	last         Entry
	now          Time
	era          uint64

	mu      sync.RWMutex
	stored  storedRecords
	entries []Entry
	ends    []overlay.Position // of each of those in the leader's overlay
	applied int                // by the store
	floor   int                // so many have left the overlay

	holds []string // the ids of those that usualLine has made
	ended int      // how often it has tried to end one of the older ones

	propose func() // unless it is nil, an entry is being sealed

	typedHolds, relinked int
}

func (r *stagedRun) both(do func(x settings)) { do(r.reference); do(r.leader) }

func (r *stagedRun) changeLeader() {
	r.finishSealing()
	r.reference, r.leader = r.newReference(r.current, r.last), newUnstaged(nil, r.last).(unstaged)
	r.leader.SetHelpers(func(help func()) { go help() })
	for i := r.floor; i < len(r.entries); i++ {
		r.leader.Inherit(r.entries[i].Effects)
		r.ends[i] = r.leader.Overlay().Last()
	}
	r.leader.TakeEarliestHoldDue()
	r.both(func(x settings) { x.Activate(r.active); x.EnterEra(r.era); x.Advance(r.now) })
	for i := range r.streams { // their gateways send the parked batches again, in order
		s := &r.streams[i]
		s.waiting, s.parked = append(s.parked, s.waiting...), nil
	}
}

// fetch gives a table the records that it lacks, from a number on, but for one in every so many.
func (r *stagedRun) fetch(t *Table, from, skipped int) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for number := from; number < len(t.Keys()); number++ {
		if !t.fetched[number] && (skipped == 0 || number%skipped > 0) {
			t.Set(uint32(number), r.stored[string(t.Keys()[number])])
		}
	}
}

func (r *stagedRun) usualLine() string {
	leg := func() string {
		payer := r.dice.IntN(1 << r.dice.IntN(9))
		return fmt.Sprint("u", payer, " u", (payer+1+r.dice.IntN(1<<r.dice.IntN(8)))%256, " ", 1+r.dice.IntN(200))
	}
	options := []string{"", " MEMO m", " REF r"}[r.dice.IntN(2+int(min(r.active-format.Oldest, 1)))]
	switch r.dice.IntN(12) {
	case 0, 1, 2, 3:
		r.holds = append(r.holds, r.id())
		return "HOLD " + r.holds[len(r.holds)-1] + " " + leg() + []string{"", " EX 1", " EX 600"}[r.dice.IntN(3)] + options
	case 4, 5, 6, 7:
		old := fmt.Sprintf("%032x", r.ids-r.dice.IntN(1<<r.dice.IntN(12)))
		if next := r.ended/2 + r.dice.IntN(4); next < len(r.holds)/2 && r.dice.IntN(4) > 0 { // the store has it, and it is often ended twice
			old, r.ended = r.holds[next], r.ended+1
		}
		return []string{"CAPTURE " + old, "CAPTURE " + old, "CAPTURE " + old + " 30", "RELEASE " + old, "LOOKUP " + old, "ADJUST " + r.id() + " " + old + " 40"}[r.dice.IntN(5+r.dice.IntN(9)/8)]
	case 8:
		return "POST " + r.id() + options + " LEGS " + leg()
	}
	return "TRANSFER " + r.id() + " " + leg()
}

func (r *stagedRun) usualCommand(line string) Command {
	return mustParse(r.t, line).By(NewLogin([]string{"", "ann"}[r.dice.IntN(2)], false), r.active).Limited(MaxValueBytes).Chained(1 + r.dice.Uint64N(40))
}

func (r *stagedRun) send(s *stagedStream, cmds []Command) {
	s.last.Number, s.last.Commands = s.last.Number+1, cmds
	j := &stagedJob{batch: s.last}
	s.waiting = append(s.waiting, j)
	directory, way, skipped := r.leader.Overlay().Directory(), r.dice.IntN(8), r.dice.IntN(4)/3*7
	if j.table = j.batch.Prepare(stagedSecret); way == 0 { // its lease may expire although its records are fresh
		j.table.Link(directory)
		j.asOf = -1
		return
	}
	j.listed.Go(func() {
		r.mu.RLock()
		j.asOf = r.applied
		r.mu.RUnlock()
		r.fetch(j.table, 0, skipped)
		j.table.Follow(j.batch.Indirect().Commands)
		r.fetch(j.table, 0, skipped)
		if j.table.Plan(); way > 1 {
			j.table.Link(directory)
		}
	})
}

// show gives the leader all that a job needs, as the sequencer does.
func (r *stagedRun) show(j *stagedJob, missing func(View) [][]byte) {
	if j.listed.Wait(); j.asOf >= 0 && j.asOf < r.floor {
		j.table, j.asOf = j.batch.Prepare(stagedSecret), -1
	}
	if j.asOf < 0 {
		if j.asOf = r.applied; j.table.directory != nil && !r.leader.Overlay().Valid(j.table.lease) {
			r.relinked++
		}
	}
	obtain := func(view View) {
		for keys := missing(view); len(keys) > 0; keys = missing(view) {
			var numbers []uint32
			for _, key := range keys {
				numbers = append(numbers, j.table.Want(key))
			}
			for _, number := range r.leader.Supply(j.table, numbers) {
				j.table.Set(number, r.stored[string(j.table.Keys()[number])])
			}
		}
	}
	if r.dice.IntN(2) == 0 {
		obtain(j.table)
	}
	r.leader.Show(j.table)
	obtain(r.leader.Executor)
}

// run reports whether the job has commands left.
func (r *stagedRun) run(j *stagedJob) bool {
	r.show(j, func(view View) [][]byte { return MissingForBatch(j.batch, view) })
	var ready func(int) bool
	if every, first := 5+r.dice.IntN(200), r.dice.IntN(5); r.dice.IntN(5) == 0 {
		ready = func(index int) bool { return index%every != first }
	}
	unproven := r.dice.IntN(8) == 0
	r.both(func(x settings) { x.SetProof(r.now-Time(time.Second), unproven) })
	want, outcome := r.reference.runPart(j.batch, ready)
	if got, other := r.leader.runPart(j.batch, ready); other != outcome || !bytes.Equal(got, want) {
		r.t.Fatalf("after %d entries the outcome is %d, not %d, with the replies\n%s\nand not\n%s",
			len(r.entries), other, outcome, show(Array(RecordedReplies(got).Decode()...)), show(Array(RecordedReplies(want).Decode()...)))
	}
	if outcome != Ran && outcome != Parked {
		r.t.Fatalf("batch %d has the outcome %d", j.batch.Number, outcome)
	}
	return outcome == Parked
}

func (r *stagedRun) runNext(s *stagedStream) {
	if r.dice.IntN(2) == 0 {
		s.parked = slices.DeleteFunc(s.parked, func(j *stagedJob) bool { return !r.run(j) })
	}
	if len(s.waiting) > 0 {
		j := s.waiting[0]
		if s.waiting = s.waiting[1:]; r.run(j) {
			s.parked = append(s.parked, j)
		} else if len(s.parked) == 0 {
			s.last.Confirmed = j.batch.Number
		}
	}
}

func (r *stagedRun) sweep() {
	var keys [][]byte
	for range 50 {
		keys = append(keys, fmt.Appendf(nil, "%c%032x", NamespaceID, r.ids-r.dice.IntN(4000)))
	}
	c := Sweep(keys)
	r.show(&stagedJob{table: Batch{}.Prepare(stagedSecret), asOf: -1}, func(view View) [][]byte { return Missing([]Command{c}, view) })
	if got, want := r.leader.Run(c), r.reference.Run(c); got.Int != want.Int {
		r.t.Fatalf("a sweep acts on %d keys, and not on %d", got.Int, want.Int)
	}
}

func (r *stagedRun) seal() {
	o := r.leader.Overlay()
	for at := r.leader.changes.Start + 1; at <= o.Last(); at++ {
		if o.At(at).Kind == overlay.KindHold {
			r.typedHolds++
		}
	}
	r.finishSealing()
	bound, entry, end := r.leader.Size(), r.reference.Finish(), o.Last()
	sealed, isDue := r.leader.BeginSealing(r.dice.IntN(2) == 0), r.leader.TakeEarliestHoldDue() == r.reference.TakeEarliestHoldDue()
	r.current.apply(entry)
	r.propose = func() {
		got := sealed.Data()
		if want := entry.Append(nil); !bytes.Equal(got, want) || !isDue {
			r.t.Fatalf("entry %d is\n%x\nand not\n%x", len(r.entries), got, want)
		}
		if size := len(got) - len(sealed.Header.Append(nil)); size > bound {
			r.t.Fatalf("entry %d has %d bytes of effects, above their bound of %d", len(r.entries), size, bound)
		}
		expanded, err := logentry.DecodeEntry(got)
		if err != nil {
			r.t.Fatal(err)
		}
		r.last, r.entries, r.ends = sealed.Header, append(r.entries, expanded), append(r.ends, end)
	}
	if r.dice.IntN(2) == 0 { // or else the next entry's commands run first
		r.finishSealing()
	}
}

func (r *stagedRun) finishSealing() {
	if r.propose == nil {
		return
	}
	r.propose()
	r.propose = nil
	r.mu.Lock()
	for lag := r.dice.IntN(8); r.applied < len(r.entries)-lag; r.applied++ {
		r.stored.apply(r.entries[r.applied])
	}
	r.mu.Unlock()
	for kept := r.dice.IntN(12); r.floor < r.applied-kept; r.floor++ {
		r.leader.Overlay().Drop(r.ends[r.floor])
	}
}

func (r *stagedRun) step() {
	r.now += Time(r.dice.IntN(30)) * Time(time.Millisecond)
	overdue, noRoom, resume := r.dice.IntN(10) == 0, []string{"no room", ""}[min(r.dice.IntN(30), 1)], r.dice.IntN(10) == 0
	skew, lag := Skew(r.dice.IntN(60)/59)*Skew(30*time.Hour), time.Duration(len(r.entries))*time.Millisecond
	r.both(func(x settings) {
		x.Advance(r.now)
		x.AddUptime(60 * time.Millisecond)
		x.SetHoldsOverdue(overdue)
		x.SetHoldClock(lag, 50*time.Millisecond)
		x.SetSkew(skew)
		if x.RefuseGrowth(noRoom); resume {
			x.ResumeExpiry()
		}
	})
	cmds := make([]Command, 1+r.dice.IntN(1<<r.dice.IntN(12)))
	for i := range cmds {
		if r.calm && r.dice.IntN(100) > 0 || r.dice.IntN(2) > 0 {
			cmds[i] = r.usualCommand(r.usualLine())
		} else {
			cmds[i] = r.command()
		}
	}
	r.send(&r.streams[r.dice.IntN(len(r.streams))], cmds)
	for i := range r.streams {
		for s := &r.streams[i]; len(s.waiting) > 6 || r.dice.IntN(5) == 0; {
			r.runNext(s)
		}
	}
	if r.dice.IntN(10) == 0 {
		r.sweep()
	}
	if r.dice.IntN(3) == 0 {
		return
	}
	if r.seal(); r.dice.IntN(40) == 0 {
		r.era += r.dice.Uint64N(4) / 3
		r.changeLeader()
	}
}

func runStaged(t *testing.T, seed uint64, newReference func(View, Entry) reference) (typedHolds, relinked int) {
	r := &stagedRun{
		traffic: &traffic{t: t, dice: rand.New(rand.NewPCG(seed, 2)), active: []format.Version{format.Newest, format.Newest, format.Newest - 1, format.Oldest}[seed/2%4]},
		calm:    seed%2 == 0, newReference: newReference, current: storedRecords{}, stored: storedRecords{}, now: testEpoch,
	}
	r.changeLeader()
	for i := range r.streams {
		r.both(func(x settings) { r.streams[i].last.Stream = x.Register() })
	}
	var opens []Command
	for n := range 256 {
		terms := []string{" 900000", " 900000", " 700", " 0 UNLIMITED", " 900000 DAILY 3000", " 50000 CEILING 52000 MONTHLY 9000"}
		opens = append(opens, r.usualCommand(fmt.Sprint("OPEN u", n, terms[r.dice.IntN(4+2*int(min(r.active-format.Oldest, 1)))])))
	}
	r.send(&r.streams[0], opens)
	r.runNext(&r.streams[0])
	for range 200 {
		r.step()
	}
	r.finishSealing()
	for i := range r.streams {
		for _, j := range r.streams[i].waiting {
			j.listed.Wait()
		}
	}
	return r.typedHolds, r.relinked
}

// The leader's tables are planned and linked on other goroutines, from a store that lags, and run in another order than they were made in.
// Meanwhile batches are parked, the overlay is dropped, and the leader changes. A stale version of any key would show as another reply or entry.
func TestNoStageChangesAReplyOrAnEntry(t *testing.T) {
	var typedHolds, relinked int
	for seed := range *stagedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			holds, tables := runStaged(t, seed, newUnstaged)
			typedHolds, relinked = typedHolds+holds, relinked+tables
		})
	}
	if t.Log(typedHolds, "steps of holds;", relinked, "expired leases"); typedHolds == 0 || relinked == 0 {
		t.Error("the histories miss their cases")
	}
}
