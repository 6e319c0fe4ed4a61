package elections

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"holdout/internal/logpos"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/voting"
	"holdout/internal/wire"
)

func milestone(n int) wire.Milestone {
	at := logpos.Position{Term: logpos.Term(n / 3), Index: logpos.Index(1000 - n/3*2 + n%3)} // a later term may have lower indexes
	return wire.Milestone{At: at, Kind: voting.Shrank, Text: fmt.Sprint("number ", n)}
}

func TestHistoriesWithGapsComeToAgreeAndFallSilent(t *testing.T) {
	const made, limit = Kept + 100, 16
	dice := rand.New(rand.NewPCG(1, 2))
	sites := []*History{{}, {}, {}}
	var all []wire.Milestone
	for n := range made {
		all = append(all, milestone(n))
	}
	for _, n := range dice.Perm(made) {
		sites[dice.IntN(len(sites))].Add(all[n])
	}
	for round, sent := 0, 1; sent > 0; round++ {
		if sent = 0; round > made {
			t.Fatal("they never stop sending")
		}
		for i, asker := range sites {
			lacking := sites[(i+1)%len(sites)].Beyond(asker.Known(), limit)
			if sent += len(lacking); len(lacking) > limit {
				t.Fatalf("%d in one answer", len(lacking))
			}
			asker.Add(lacking...)
		}
	}
	for i, h := range sites {
		if got := h.Latest(made); !slices.Equal(got, all[made-Kept:]) {
			t.Errorf("site %d has %d milestones, from %v", i, len(got), got[0])
		}
	}
}

func TestAFileIsReadWholeOrNotAtAll(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	h, err := Open(vfs.Default, path)
	if err != nil {
		t.Fatal(err)
	}
	h.Add(milestone(2), milestone(1), milestone(2))
	if err := h.Save(); err != nil {
		t.Fatal(err)
	}
	// A crash in the next save leaves half a draft.
	if err := os.WriteFile(path+".tmp", []byte("half"), 0o644); err != nil {
		t.Fatal(err)
	}
	if h, err = Open(vfs.Default, path); err != nil || !slices.Equal(h.Latest(Kept), []wire.Milestone{milestone(1), milestone(2)}) {
		t.Fatalf("read back %v, %v", h.Latest(Kept), err)
	}
	content, _ := os.ReadFile(path)
	for i := range content {
		flipped := slices.Clone(content)
		flipped[i] ^= 4
		for _, damaged := range [][]byte{flipped, content[:i]} {
			if err := os.WriteFile(path, damaged, 0o644); err != nil {
				t.Fatal(err)
			}
			if h, err := Open(vfs.Default, path); err == nil || len(h.Known()) > 0 {
				t.Fatalf("damage at byte %d went unnoticed: %v", i, h.Latest(Kept))
			}
		}
	}
}

func TestASaveThatFailsIsMadeUpFor(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "missing")
	path := filepath.Join(dir, "history")
	h, _ := Open(vfs.Default, path)
	h.Add(milestone(1))
	if h.Save() == nil {
		t.Fatal("it saved into a folder that is not there")
	}
	if err := errors.Join(os.Mkdir(dir, 0o755), h.Save()); err != nil {
		t.Fatal(err)
	}
	if h, err := Open(vfs.Default, path); err != nil || len(h.Known()) != 1 {
		t.Fatalf("read back %v, %v", h.Latest(Kept), err)
	}
}

// FuzzFile gives the decoder a right checksum, so that it sees what is behind it.
func FuzzFile(f *testing.F) {
	f.Add(wire.AppendMilestones(nil, []wire.Milestone{milestone(4), milestone(1), milestone(1)}))
	f.Fuzz(func(t *testing.T, body []byte) {
		decode(body)
		list, ok := decode(append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
		if !ok {
			return
		}
		var h History
		h.Add(list...)
		kept := h.Latest(Kept)
		if again, ok := decode(encode(kept)); !ok || !slices.Equal(again, kept) || !slices.IsSortedFunc(h.Known(), compare) {
			t.Fatalf("%v came back as %v", kept, again)
		}
	})
}
