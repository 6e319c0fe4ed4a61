package backupfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
)

var moment = Moment{Format: format.First, Term: 3, Index: 70, Times: engine.Times{Time: engine.Time(time.Hour), Uptime: engine.Uptime(time.Minute)}}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fetched is a view in which what was never written is absent.
type fetched map[string][]byte

func (f fetched) Lookup(key []byte) ([]byte, bool) { return f[string(key)], true }

// records are what the engine makes of some commands.
func records(t testing.TB) []engine.Effect {
	x := engine.NewExecutor(fetched{}, engine.Entry{Times: engine.Times{Time: moment.Time, Uptime: moment.Uptime}}, time.Hour, cluster.KnownSecret)
	for _, line := range []string{"OPEN a 100", "OPEN b 5", "TRANSFER t a b 10", "HOLD h a b 7", "SET k v"} {
		command, err := engine.Parse(bytes.Fields([]byte(line)))
		must(t, err)
		x.Run(command)
	}
	return slices.DeleteFunc(x.Finish().Effects, func(e engine.Effect) bool { // as in format 5
		_, isBlock := posting.ParseKey(e.Key)
		return isBlock || e.Key[0] == engine.NamespaceOpening
	})
}

func encode(t testing.TB, p cluster.Partition, at Moment, effects []engine.Effect) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, p, at)
	for _, e := range effects {
		if cluster.PartitionOf(cluster.KnownSecret, e.Key) == p {
			must(t, w.Add(e.Key, e.Value))
		}
	}
	must(t, w.Finish())
	return file.Bytes()
}

func write(t *testing.T, effects []engine.Effect) (*Backup, error) {
	b := &Backup{Dir: t.TempDir(), Manifest: Manifest{Summary: Summary{HashSecret: cluster.KnownSecret, At: moment}}}
	for p := range cluster.AllPartitions().All() {
		file := encode(t, p, moment, effects)
		var err error
		b.Files[p], err = Read(bytes.NewReader(file), cluster.KnownSecret, p, moment, func(key, value []byte) error { b.Tally.Count(key, value); return nil })
		must(t, errors.Join(err, os.WriteFile(b.Path(p), file, 0o600)))
	}
	return b, b.Seal()
}

func ignore(_, _ []byte) error { return nil }

func TestEveryChangedOrMissingByteOfAFileIsNoticed(t *testing.T) {
	effects := records(t)
	for _, e := range effects {
		p := cluster.PartitionOf(cluster.KnownSecret, e.Key)
		file := encode(t, p, moment, effects)
		for i := range file {
			changed := bytes.Clone(file)
			changed[i] ^= 1 << (i % 8)
			for what, bad := range map[string][]byte{"a change": changed, "a cut": file[:i], "an addition": append(bytes.Clone(file), 0)} {
				if _, err := Read(bytes.NewReader(bad), cluster.KnownSecret, p, moment, ignore); err == nil {
					t.Fatalf("%s at byte %d of the file with %q passed", what, i, e.Key)
				}
			}
		}
	}
}

func TestVerifyRefusesWhatIsNotTheBackup(t *testing.T) {
	effects := records(t)
	b, err := write(t, effects)
	must(t, err)
	if got := fmt.Sprint(b.Tally.Accounts, b.Tally.Keys, b.Tally.OpenHolds, b.Tally.SettledIDs, &b.Tally.Available, &b.Tally.Held); got != "2 1 1 1 98 7" {
		t.Errorf("the tally is %s", got)
	}
	verify := func() error {
		opened, err := Open(b.Dir)
		if err != nil {
			return err
		}
		return opened.Verify(t.Context())
	}
	must(t, verify())

	p, manifest := cluster.PartitionOf(cluster.KnownSecret, effects[0].Key), filepath.Join(b.Dir, manifestName)
	text, err := os.ReadFile(manifest)
	must(t, err)
	for _, c := range []struct {
		path    string
		content []byte // nil removes it
		want    string
	}{
		{b.Path(p), nil, "no such file"},
		{b.Path(p), encode(t, p, moment, nil), "not the file that the manifest lists"},
		{b.Path(p), encode(t, p+1, moment, effects), "another partition or backup"},
		{b.Path(p), encode(t, p, Moment{Format: format.First, Index: 71}, effects), "another partition or backup"},
		{manifest, nil, "never finished"},
		{manifest, text[:len(text)/2], "damaged"},
		{manifest, bytes.Replace(text, []byte(`"writes": 0`), []byte(`"writes": 1`), 1), "checksum"},
		{manifest, bytes.Replace(text, []byte(`"format": 5`), []byte(`"format": 99`), 1), "unsupported format 99"},
	} {
		original, err := os.ReadFile(c.path)
		must(t, errors.Join(err, os.Remove(c.path)))
		if c.content != nil {
			must(t, os.WriteFile(c.path, c.content, 0o600))
		}
		if err := verify(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
		must(t, os.WriteFile(c.path, original, 0o600))
	}
}

func TestHeldMoneyWithoutItsHoldIsNotSealed(t *testing.T) {
	var effects []engine.Effect
	for _, e := range records(t) {
		if string(e.Key) != "ih" {
			effects = append(effects, e)
		}
	}
	if _, err := write(t, effects); err == nil || !strings.Contains(err.Error(), "7 held") {
		t.Errorf("got %v", err)
	}
}

func TestAFileOfAnotherVersionIsRefusedAsSuch(t *testing.T) {
	file := encode(t, 0, moment, nil)
	file[2+len(magic)] = byte(format.Newest + 1)
	if _, err := Read(bytes.NewReader(file), cluster.KnownSecret, 0, moment, ignore); !errors.Is(err, format.ErrUnsupported) {
		t.Errorf("got %v", err)
	}
}

func FuzzRead(f *testing.F) {
	effects := records(f)
	for _, e := range effects {
		p := cluster.PartitionOf(cluster.KnownSecret, e.Key)
		f.Add(byte(p), encode(f, p, moment, effects))
	}
	f.Add(byte(0), fmt.Appendf(nil, `{"format":%d,"at":{"time":1},"tally":{"held":7},"files":[{"bytes":1}]}`, format.First))
	f.Fuzz(func(_ *testing.T, p byte, data []byte) {
		var tally schema.Tally
		Read(bytes.NewReader(data), cluster.KnownSecret, cluster.Partition(p), moment, func(key, value []byte) error { tally.Count(key, value); return nil })
		new(Manifest).decode(data)
	})
}
