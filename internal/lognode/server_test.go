package lognode

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine/logclock"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/lognode/copies"
	"holdout/internal/lognode/feed"
	"holdout/internal/logpos"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

var filler = "SET filler " + strings.Repeat("x", 100<<10)

func TestRepeatIsAnsweredAfterTrimCopyAndFailover(t *testing.T) {
	simtest.Run(t, testRepeatIsAnsweredAfterTrimCopyAndFailover)
}

func testRepeatIsAnsweredAfterTrimCopyAndFailover(t *testing.T) {
	r := newRig(t, 64<<10, "ash", "chi", "dal")
	r.cluster.Settings.LogLimitBytes = 128 << 10
	r.start(r.cluster.Processes()...)
	stream, other := r.register(1), r.register(2)
	r.write(stream, 1, "INCRBY n 7")

	r.stop(r.cluster.Stores("dal")...)
	var written logpos.Index
	for _, log := range r.logs {
		written = max(written, log.Status().Voting.Last.Index)
	}
	const fillers = 8
	for number := range uint64(fillers) {
		r.write(other, 1+number, filler)
	}
	for _, log := range r.logs {
		r.await("the batch is trimmed", func() bool { return log.Status().Base > written })
	}
	for _, store := range r.cluster.Stores("dal") {
		check(os.RemoveAll(r.config(store).Dir))
		r.start(store)
	}
	r.await("dal has copied", func() bool {
		dal := r.logs["dal/log"].Status().Sites["dal"]
		return dal.Whole && dal.Writes == 1+fillers
	})

	r.stop(append(r.cluster.Stores("ash"), r.cluster.Stores("chi")...)...)
	r.stop(r.cluster.Logs()...) // and with them, the overlay
	r.start(r.cluster.Logs()...)
	if reply := r.write(stream, 1, "INCRBY n 7"); reply.Int != 7 {
		t.Fatalf("the repeat got %+v", reply)
	}
	if reply, _ := r.read("GET n"); string(reply.Text) != "7" {
		t.Fatalf("n is %q", reply.Text)
	}
}

func TestLogRefusesWritesRatherThanTrimTheLastCopy(t *testing.T) {
	simtest.Run(t, testLogRefusesWritesRatherThanTrimTheLastCopy)
}

func testLogRefusesWritesRatherThanTrimTheLastCopy(t *testing.T) {
	r := newRig(t, 32<<10, "chi")
	r.cluster.Settings.LogLimitBytes = 64 << 10
	r.start(r.cluster.Processes()...)
	log, stream := r.logs["chi/log"], r.register(1)
	r.stop("chi/store-0")
	r.write(stream, 1, "MSET a 1 b 2 c 3 d 4 e 5 f 6 "+strings.TrimPrefix(filler, "SET "))
	r.await("the log is full", func() bool { return strings.Contains(log.Status().Refusal, "log is full: chi/store-0") })
	if status := log.Status(); status.Writable || status.Sites["chi"].LagWrites != 1 {
		t.Fatalf("%+v", status)
	}

	r.start("chi/store-0")
	if reply, _ := r.read("EXISTS a b c d e f"); reply.Int != 6 {
		t.Fatalf("%d of 6 keys are left", reply.Int)
	}
	r.write(stream, 2, "INCR a")
}

// A store keeps its last two seconds in memory, however small the limit is.
func TestAStoreThatKeepsUpNeverFillsTheLog(t *testing.T) {
	simtest.Run(t, testAStoreThatKeepsUpNeverFillsTheLog)
}

func testAStoreThatKeepsUpNeverFillsTheLog(t *testing.T) {
	r := newRig(t, 32<<10, "chi")
	r.cluster.Settings.LogLimitBytes = 64 << 10
	r.start(r.cluster.Processes()...)
	log, stream := r.logs["chi/log"], r.register(1)
	r.write(stream, 1, filler)
	written := log.Status().Voting.Last.Index
	r.await("the write is trimmed", func() bool { return log.Status().Base >= written })
	for _, e := range log.Status().Events {
		if e.Kind == "log full" {
			t.Fatal(e.Text)
		}
	}
}

// It runs on the real clock, because it spins to catch a moment that takes no virtual time.
func TestNewLeaderVouchesOnlyAtItsOwnTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	r.register(1)
	r.stop("chi/log")
	stopped := logclock.TimeOf(time.Now())

	r.start("chi/log")
	log := r.logs["chi/log"]
	for deadline := time.Now().Add(patience); ; { // no sleep: the moment to catch is one sync long
		if at, err := log.voter.vouchForRead(); err == nil {
			if e := must(feed.DecodeEntry(must(log.log.Entries(at.Index, at.Index+1, 0))[0])); e.Time == 0 && at == log.voter.last() {
				t.Fatalf("it vouched for %v, whose time is from before the restart", at)
			}
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	if _, at := r.read("MGET a b c d e f"); at < stopped {
		t.Fatalf("a read is judged %v before the restart", time.Duration(stopped-at))
	}
}

func TestReadAsksEveryStoreForOnePosition(t *testing.T) {
	c := cluster.Loopback([]string{"chi"}, []string{"nyc"}, 3, 1000)
	read := &wire.Fetch{ID: 9, At: 42, Exact: true, ReplyTo: "nyc/gateway"}
	for _, key := range strings.Fields("a b c d e f g h i j k l m n o p") {
		read.Keys = append(read.Keys, []byte(key))
	}
	asked := 0
	for store, fetch := range copies.NewTable(c, "chi").Routes(0, nil).Divide(read) {
		if fetch.ID != 9 || fetch.At != 42 || !fetch.Exact || fetch.ReplyTo != "nyc/gateway" {
			t.Errorf("%s is asked %+v", store, fetch)
		}
		for i, key := range fetch.Keys {
			if asked++; store.Place() != "chi" || !c.PartitionsOf(store).Has(cluster.PartitionOf(cluster.KnownSecret, key)) || string(read.Keys[fetch.Slots[i]]) != string(key) {
				t.Errorf("%s is asked for %q, as number %d", store, key, fetch.Slots[i])
			}
		}
	}
	if asked != len(read.Keys) {
		t.Errorf("%d of %d keys are asked for", asked, len(read.Keys))
	}
}

func TestAStoresRedoLogGoesBackToAStalledNeighbourWhileThreeSitesVote(t *testing.T) {
	simtest.Run(t, testAStoresRedoLogGoesBackToAStalledNeighbourWhileThreeSitesVote)
}

func testAStoresRedoLogGoesBackToAStalledNeighbourWhileThreeSitesVote(t *testing.T) {
	r := newRigWith(t, func(c *cluster.Cluster) { c.Format = format.Oldest }, "ash", "chi", "dal")
	r.start(r.cluster.Processes()...)
	stream, number := r.register(1), uint64(0)
	writeFor := func(length time.Duration) {
		for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			number++
			r.write(stream, number, "INCRBY n 1")
		}
	}
	stalledAt := func() logpos.Index {
		report, _ := r.logs["dal/log"].stores.Last("dal/store-1")
		return report.Applied.Index
	}
	// A redo file is named after the index that it follows.
	prefix := filepath.Join(r.config("dal/store-0").Dir, "data", storedir.CheckpointsDir, checkpoint.RedoPrefix)
	redoFiles := func() []string { return must(filepath.Glob(prefix + "*")) }
	redoEnd := func() (end string) {
		for _, file := range redoFiles() {
			if info, err := os.Stat(file); err == nil {
				end = fmt.Sprint(file, " at ", info.Size())
			}
		}
		return end
	}
	expectGrowth := func(when string) {
		before := redoEnd()
		if writeFor(3 * time.Second); redoEnd() == before {
			t.Errorf("%s, the redo log stays at %q", when, before)
		}
	}
	writeFor(3 * time.Second)
	expectGrowth("while all stores keep up")
	r.stop("dal/store-1")
	expectGrowth("beside the stalled store")
	if files := redoFiles(); !slices.ContainsFunc(files, func(file string) bool {
		return logpos.Index(must(strconv.ParseUint(strings.TrimPrefix(file, prefix), 10, 64))) <= stalledAt()
	}) {
		t.Errorf("none of the redo files %q begins by index %d", files, stalledAt())
	}
}
