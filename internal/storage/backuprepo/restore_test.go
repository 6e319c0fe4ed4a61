package backuprepo

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/posting"
)

func TestEveryMomentIsRestoredExactly(t *testing.T) {
	w := newWorld(t)
	var snapshots []*Manifest
	for range 8 {
		w.churn(5)
		snapshots = append(snapshots, w.snapshot(DraftOptions{}))
		w.advance(12)
		w.churn(8)
		w.archive(w.archived - 3) // as when another site takes over
	}
	must(t, w.verify())
	w.expectRestore("", w.Last().Index)
	for _, m := range snapshots {
		w.expectRestore(m.ID, m.Index)
	}
	rounded := 0
	for i, before := snapshots[0].Index+1, snapshots[0].Index; i <= w.Last().Index; i++ {
		e := w.Entries[i]
		if e.Data == nil {
			continue
		}
		switch made := e.Postings - w.Entries[before].Postings; {
		case i%3 == 0 && made > 1:
			if rounded++; !w.expectRestore(posting.Cursor{Time: e.PostingTime, Number: e.Postings - 1}.String(), before).Rounded {
				t.Errorf("a cursor within entry %d is not said to be rounded", i)
			}
		case i%3 == 1 && made > 0:
			if w.expectRestore(e.LastPosting().String(), i).Rounded {
				t.Errorf("the last cursor of entry %d is said to be rounded", i)
			}
		case i%2 == 0:
			w.expectRestore(w.expectRestore(w.timeAt(i), i).ID, i)
		default:
			w.expectRestore(newPosition(0, i, e.Times).Time().Add(-time.Millisecond).Format(time.RFC3339Nano), before)
			w.expectRestore(fmt.Sprint(snapshots[0].ID, "-", i), i) // by the log alone, for longer than ids are kept
		}
		before = i
	}
	if rounded == 0 {
		t.Error("no cursor lay within an entry")
	}
	w.expectRefusal(w.timeAt(2), "before the oldest snapshot")
	w.expectRefusal(w.now.Add(time.Second).Format(time.RFC3339Nano), "after the newest moment", w.timeAt(w.Last().Index))
	w.expectRefusal(posting.Cursor{Time: 5, Number: w.Last().Postings}.String(), "no posting")
}

func TestASnapshotSendsOnlyWhatHasChanged(t *testing.T) {
	w := newWorld(t)
	w.useNewKey()
	r := w.writer(w.bucket)
	r.limits.pieceBytes = PieceBytes
	write := func(step int) {
		value := make([]byte, 4000)
		for i := 0; i < 5000; i += step {
			rand.Read(value)
			w.run(fmt.Sprintf("SET private-%d %x", i, value))
		}
	}
	dataBytes := func() (sum int64) {
		_, _, err := w.trySnapshot(r, DraftOptions{}, w.Last().Moment)
		must(t, err)
		sizes, err := r.inventory(t.Context())
		must(t, err)
		for _, o := range sizes {
			sum += o.Bytes
		}
		return sum
	}
	write(1)
	whole := dataBytes()
	write(100)
	if added := dataBytes() - whole; added < whole/120 || added > whole/80 {
		t.Errorf("a snapshot of %d bytes is followed by one of %d, after 1%% has changed", whole, added)
	}
	w.expectRestore("", w.Last().Index)
	secret, _ := w.Cluster.HashSecret.MarshalText()
	for _, name := range w.bucket.Names("") {
		if data, _ := w.bucket.Get(t.Context(), name); bytes.Contains(data, []byte("private-")) || bytes.Contains(data, secret) {
			t.Fatalf("%s shows a key or the secret", name)
		}
	}
}

func TestLayersAreDroppedOnceTheyHaveLapsedOrAreMostlyOutdated(t *testing.T) {
	w := newWorld(t)
	w.run("OPEN a 100", "OPEN b 0", "TRANSFER old a b 1")
	var m *Manifest
	for i := range 6 {
		w.now = w.now.Add(time.Hour)
		w.run(fmt.Sprint("SET k ", i))
		m = w.snapshot(DraftOptions{})
	}
	for p, part := range m.Parts {
		if len(part.History) > 0 || len(part.State) > 3 {
			t.Errorf("partition %d still has %+v", p, part)
		}
	}
	w.expectRestore("", w.Last().Index)
}

func TestASnapshotBuildsOnOneThatWasInterrupted(t *testing.T) {
	for _, atOnce := range []bool{true, false} {
		t.Run(fmt.Sprint("atOnce=", atOnce), simtest.Subtest(func(t *testing.T) { checkRerunOfAKilledDraft(t, pulseLife+time.Second, atOnce) }))
	}
}

// A rerun builds on the killed draft at any time, but only a snapshot that ends deadAfter later withdraws it.
func checkRerunOfAKilledDraft(t *testing.T, deadAfter time.Duration, atOnce bool) {
	w := newWorld(t)
	for i := range 1000 {
		w.run(fmt.Sprint("SET k", i, " v"))
	}
	r := w.writer(w.bucket)
	killed, err := r.Begin(t.Context(), DraftOptions{})
	must(t, err)
	life, kill := context.WithCancel(t.Context())
	killed.KeepAlive(life)
	must(t, w.save(t.Context(), r, killed, w.Last().Moment, cluster.Partitions))
	synctest.Wait()
	kill()
	var left []string
	if atOnce {
		left = w.bucket.Names(pendingDir)
	} else {
		time.Sleep(deadAfter)
	}
	before, at := len(w.bucket.Names(dataDir)), w.Last().Moment

	w.run("SET k1 changed")
	w.snapshot(DraftOptions{})
	if added := len(w.bucket.Names(dataDir)) - before; added != 3 || !slices.Equal(w.bucket.Names(pendingDir), left) {
		t.Errorf("it added %d objects for one record, and left %v", added, w.bucket.Names(pendingDir))
	}
	w.expectRestore("", w.Last().Index)
	if atOnce {
		time.Sleep(deadAfter)
		w.run("SET k2 changed")
		if w.snapshot(DraftOptions{}); w.bucket.Names(pendingDir) != nil {
			t.Errorf("a later snapshot left %v", w.bucket.Names(pendingDir))
		}
		w.expectRestore("", w.Last().Index)
	}
	_, err = killed.Commit(t.Context(), at, logpos.History{}, false)
	expectError(t, err, "taken it for dead")
}

func TestABadObjectIsNamed(t *testing.T) {
	build := func(encrypted bool) *world {
		w := newWorld(t)
		if encrypted {
			w.useNewKey()
		}
		w.churn(20)
		w.snapshot(DraftOptions{})
		w.advance(5)
		w.snapshot(DraftOptions{})
		w.advance(5)
		w.advance(5)
		return w
	}
	for _, encrypted := range []bool{true, false} {
		sound := build(encrypted)
		p := sound.expectRestore("", sound.Last().Index)
		victims := []string{p.snapshot.name(), p.links[0].name()}
		for _, kind := range []pieceKind{historyPiece, outdatedPiece, statePiece} {
			pieces := p.snapshot.pieces(cluster.AllPartitions())
			victims = append(victims, pieces[slices.IndexFunc(pieces, func(p piece) bool { return p.kind == kind })].name)
		}
		// A cluster that was restored from this one has the same secret, and may use the same key.
		stranger := sound.writer(sound.bucket)
		stranger.ClusterID = "another"
		for i, name := range victims {
			data, _ := sound.bucket.Get(t.Context(), name)
			neighbour, _ := sound.bucket.Get(t.Context(), victims[(i+1)%len(victims)])
			altered := bytes.Clone(data)
			altered[len(data)-40] ^= 1
			payload, _ := sound.reader().unseal(name, data)
			foreign, _ := stranger.seal(name, payload)
			for how, content := range map[string][]byte{"missing": nil, "empty": {}, "cut short": data[:len(data)-1], "altered": altered, "swapped": neighbour, "foreign": foreign} {
				if how == "missing" && i == 0 {
					continue // the log leads there from the first snapshot too
				}
				t.Run(fmt.Sprintf("encrypted %v, %s, object %d", encrypted, how, i), func(t *testing.T) {
					w := sound.fork(t)
					if must(t, w.bucket.Delete(t.Context(), name)); content != nil {
						must(t, w.bucket.Put(t.Context(), name, content))
					}
					if how == "missing" && i == 1 { // only the start of its name is known
						expectError(t, w.verify(), segmentsFrom(0, p.links[0].Last.Index), "missing")
						w.expectRefusal("", "gap")
						w.expectRefusal(p.ID, "gap")
						return
					}
					expectError(t, w.verify(), name)
					w.expectRefusal("", name)
				})
			}
		}
	}
}

func TestTheNextSnapshotReplacesWhatIsMissing(t *testing.T) {
	w := newWorld(t)
	w.churn(30)
	w.snapshot(DraftOptions{})
	for i, name := range w.bucket.Names(dataDir) {
		if i%3 == 0 {
			must(t, w.bucket.Delete(t.Context(), name))
		}
	}
	w.churn(1)
	w.expectRestore(w.snapshot(DraftOptions{}).ID, w.Last().Index)
}

func TestKeys(t *testing.T) {
	w := newWorld(t)
	w.useNewKey()
	w.churn(20)
	old := w.snapshot(DraftOptions{})
	w.useNewKey()
	w.expectRefusal("", old.name(), "another key")
	w.churn(1)
	w.expectRestore(w.snapshot(DraftOptions{}).ID, w.Last().Index) // it shares nothing with the old one

	w.identities = nil
	w.expectRefusal("", "--identity")
	_, err := w.reader().Verify(t.Context(), false)
	must(t, err)

	const secretKey = "AGE-SECRET-KEY-1HUNTER2"
	err = CheckSettings(cluster.Backup{URL: "/x", Recipients: []string{secretKey}})
	_, reading := ReadIdentities(secretKey)
	if err == nil || reading == nil || strings.Contains(err.Error()+reading.Error(), "HUNTER2") {
		t.Errorf("a secret key in the wrong place gives %v and %v", err, reading)
	}
}

func TestARepositoryTakesOnlyItsOwnClusterAndEncryption(t *testing.T) {
	w := newWorld(t)
	create := func(c *cluster.Cluster, settings cluster.Backup) error {
		_, err := Create(t.Context(), w.bucket, c, settings)
		return err
	}
	plain := *w.Cluster.Backup
	expectError(t, create(w.Cluster, cluster.Backup{URL: "/memory"}), "--recipient")
	must(t, w.bucket.Put(t.Context(), "holiday.jpg", nil))
	expectError(t, create(w.Cluster, plain), "not empty")
	must(t, w.bucket.Delete(t.Context(), "holiday.jpg"))

	w.useNewKey()
	must(t, create(w.Cluster, *w.Cluster.Backup))
	expectError(t, create(w.Cluster, plain), "takes no unencrypted")
	restored := w.Cluster.Clone()
	restored.ID = "restored"
	expectError(t, create(restored, *w.Cluster.Backup), "another cluster")
}

func TestNoGapIsHidden(t *testing.T) {
	w := newWorld(t)
	timeline := func() (text string) {
		catalog, err := w.keyless(w.bucket).Catalog(t.Context())
		must(t, err)
		for _, span := range catalog.Timeline() {
			text += fmt.Sprintln(span.From.Index, span.To.Index, span.Restorable)
		}
		return text
	}
	w.advance(10)
	first := w.snapshot(DraftOptions{}).Index
	before := w.advance(10).Last.Index
	w.churn(5)
	trimmed := w.Last().Index
	w.churn(5)
	after := w.archive(trimmed).Last.Index
	must(t, w.verify()) // an outage is no damage
	if want := fmt.Sprintln(first, before, true) + fmt.Sprintln(before, after, false); timeline() != want {
		t.Errorf("the timeline is\n%swant\n%s", timeline(), want)
	}
	w.expectRefusal("", "gap", "--until "+w.timeAt(before))
	w.expectRefusal(w.timeAt(after), "gap")
	w.expectRestore(w.timeAt(before), before)

	w.snapshot(DraftOptions{})
	last := w.advance(5).Last.Index
	w.expectRestore("", last)
	w.expectRefusal(w.timeAt(trimmed), "gap")
	if !strings.HasSuffix(timeline(), fmt.Sprintln(before, after, false)+fmt.Sprintln(after, last, true)) {
		t.Errorf("the timeline is\n%s", timeline())
	}
}

func TestACursorNeverLeadsToALaterSnapshot(t *testing.T) {
	w := newWorld(t)
	for _, account := range []string{"before-the-oldest-snapshot", "in-a-gap"} {
		w.run("SET k precious", "OPEN "+account+" 1")
		cursor := w.Last().LastPosting().String()
		w.run("DEL k")
		w.expectRefusal(cursor, "later writes", "--until "+w.snapshot(DraftOptions{}).ID)
	}
}

func TestNothingThatARecoveryGaveUpReachesTheNewEra(t *testing.T) {
	lost, kept := newWorld(t), newWorld(t) // they make the same entries at first
	kept.bucket, kept.Cluster = lost.bucket, lost.Cluster
	kept.churn(20)
	lost.advance(20)
	lost.snapshot(DraftOptions{})
	lost.advance(20)
	lost.snapshot(DraftOptions{})
	lost.run("OPEN lost 1")
	lost.archive(lost.archived)

	fork := kept.Last().Index
	kept.Elect(logpos.FirstEra * logpos.EraTerms)
	kept.now = lost.now
	kept.random.Uint64()
	kept.churn(5)
	kept.archive(fork)
	kept.expectRefusal("", "forced recovery")
	kept.churn(40) // it is now further on than the lost history was
	kept.archive(kept.archived)
	kept.snapshot(DraftOptions{})
	kept.advance(5)
	kept.expectRestore("", kept.Last().Index)
	lost.expectRestore(lost.Last().LastPosting().String(), lost.Last().Index)
	must(t, kept.verify())
}

func TestTheLogIsNotAppliedToAnotherHistory(t *testing.T) {
	w := newWorld(t)
	w.advance(10)
	at := w.Last().Moment
	at.Mark++ // as if old disks had elected a second leader in the term
	_, _, err := w.trySnapshot(w.writer(w.bucket), DraftOptions{}, at)
	must(t, err)
	name := w.advance(5).name()
	w.expectRefusal("", name, "another history")
	expectError(t, w.verify(), name, "another history")
}

func TestNothingBuildsOnALeaderlessSnapshot(t *testing.T) {
	w := newWorld(t)
	w.advance(10)
	vouched := w.snapshot(DraftOptions{})
	w.churn(5)
	leaderless := w.snapshot(DraftOptions{Leaderless: true})
	if p := w.expectRestore("", w.Last().Index); p.ID != leaderless.ID {
		t.Errorf("the newest moment is %s", p.ID)
	}
	w.advance(5)
	if p := w.expectRestore("", w.Last().Index); p.snapshot.ID != vouched.ID {
		t.Errorf("the log is applied to %s", p.snapshot.ID)
	}
}
