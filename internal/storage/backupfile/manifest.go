package backupfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/storage/datadir"
)

const manifestName = "manifest.json"

// A Source is what a new cluster can be filled from: a folder, or a point in a backup repository.
type Source interface {
	About() Summary
	// Records visits the records of some partitions. A key may come several times, and the last counts. A nil value deletes it.
	Records(ctx context.Context, partitions cluster.PartitionSet, visit Visitor) error
}

// A Summary says which cluster and moment a Source is of.
type Summary struct {
	Format     format.Version `json:"format"`
	ID         string         `json:"id"` // for a folder, the hash of the rest of its manifest
	Cluster    string         `json:"cluster"`
	ClusterID  string         `json:"cluster_id"`
	HashSecret keyhash.Secret `json:"hash_secret"` // it placed the records, and is part of those of ids
	At         Moment         `json:"at"`
}

// About implements Source for whatever embeds a Summary.
func (s Summary) About() Summary { return s }

// Manifest describes a backup. A folder without one holds no backup.
type Manifest struct {
	Summary
	Tally schema.Tally `json:"tally"`
	// MayLackWrites says that no leader vouched for the copy that was read.
	MayLackWrites bool `json:"may_lack_writes,omitempty"`

	Files [cluster.Partitions]File `json:"files"`
}

// Backup is a folder and its manifest.
type Backup struct {
	Dir string
	Manifest
}

// Path is where the file of a partition lies.
func (b *Backup) Path(p cluster.Partition) string {
	return filepath.Join(b.Dir, fmt.Sprintf("partition-%03d", p))
}

// Seed makes a new cluster one that starts from this backup.
// The cluster keeps its own format if that is later, since an older one cannot pause the expiry of holds.
func (s Summary) Seed(c *cluster.Cluster) {
	c.RestoredFrom, c.HashSecret, c.Format = s.ID, s.HashSecret, max(c.Format, s.Format)
	c.Settings.IDRetention = cmp.Or(s.At.IDRetention, c.Settings.IDRetention)
	if c.Settings.PostingRetention = max(c.Settings.PostingRetention, s.At.PostingRetention); c.Settings.PostingRetention < c.Settings.IDRetention {
		c.Settings.PostingRetention = 0
	}
}

// DistinctIDs is how many settled ids a partition's file can have, and still have each only once.
const DistinctIDs = 1 << 20

// MayRepeatIDs reports whether the tally of settled ids is only an upper bound. The tally
// does not say how they are spread over the files, and release 1.0.0 left out no repeats.
func (m *Manifest) MayRepeatIDs() bool {
	return m.Tally.SettledIDs > DistinctIDs || m.Tally.SettledIDs > 1 && m.Format < format.Second
}

// Bytes is the size of all the files.
func (m *Manifest) Bytes() (sum int64) {
	for _, f := range m.Files {
		sum += f.Bytes
	}
	return sum
}

func (m *Manifest) hash() string {
	rest := *m
	rest.ID = ""
	if m.Format < format.Second { // release 1.0.0 skips the field, and would take a hash of it for damage
		rest.MayLackWrites = false
	}
	text, _ := json.Marshal(&rest) // it holds nothing that JSON cannot
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:16])
}

// Seal makes the folder a backup. Its files must have been synced.
func (b *Backup) Seal() error {
	if err := CheckBalanced(&b.Tally); err != nil {
		return err
	}
	b.Format = b.At.Format
	b.ID = b.hash()
	text, err := json.MarshalIndent(&b.Manifest, "", "  ")
	if err != nil {
		return err
	}
	if err := datadir.SyncDir(b.Dir); err != nil {
		return err
	}
	return datadir.WriteSecret(filepath.Join(b.Dir, manifestName), append(text, '\n'))
}

// CheckBalanced checks the one equation that spans partitions. A hold and its payer
// are seldom in the same, so files of different moments would hardly meet it.
func CheckBalanced(t *schema.Tally) error {
	if t.Held.Cmp(&t.InHolds) != 0 {
		return fmt.Errorf("the accounts have %v held, and the open holds add up to %v: the copy that was read is wrong; run `holdout scrub`", &t.Held, &t.InHolds)
	}
	return nil
}

// Open reads and checks a backup's manifest, and none of its files.
func Open(dir string) (*Backup, error) {
	path := filepath.Join(dir, manifestName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: it is no backup, or one that never finished", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	b := &Backup{Dir: dir}
	if err := b.decode(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

func (m *Manifest) decode(text []byte) error {
	err := json.Unmarshal(text, m) // it fills in what it can
	if err := format.Check(m.Format); m.Format != 0 && err != nil {
		return err
	}
	if err != nil {
		return fmt.Errorf("it is damaged: %w", err)
	}
	if m.ID != m.hash() {
		return errors.New("it is damaged: it fails its checksum")
	}
	return nil
}

// Walk goes through the file of a partition, and checks it against the manifest.
func (b *Backup) Walk(ctx context.Context, p cluster.Partition, visit Visitor) error {
	f, err := os.Open(b.Path(p))
	if err != nil {
		return err
	}
	defer f.Close()
	defer context.AfterFunc(ctx, func() { f.Close() })()
	found, err := Read(f, b.HashSecret, p, b.At, visit)
	if err == nil && found != b.Files[p] {
		err = errors.New("it is not the file that the manifest lists")
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("%s: %w", b.Path(p), err)
	}
	return nil
}

// Records implements Source.
func (b *Backup) Records(ctx context.Context, partitions cluster.PartitionSet, visit Visitor) error {
	for p := range partitions.All() {
		if err := b.Walk(ctx, p, visit); err != nil {
			return err
		}
	}
	return nil
}

// Verify reads every record as a restore would, and names each file that is wrong.
func (b *Backup) Verify(ctx context.Context) error {
	var tallies [cluster.Partitions]schema.Tally
	var failures [cluster.Partitions]error
	var reading errgroup.Group
	reading.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for p := range cluster.AllPartitions().All() {
		reading.Go(func() error {
			failures[p] = b.Walk(ctx, p, func(key, value []byte) error { tallies[p].Count(key, value); return nil })
			return ctx.Err()
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	if err := errors.Join(failures[:]...); err != nil {
		return err
	}
	found := b.Manifest
	found.Tally = schema.Tally{}
	for p := range tallies {
		found.Tally.Add(&tallies[p])
	}
	if found.hash() != b.ID {
		return errors.New("the records do not add up to what the manifest says")
	}
	return CheckBalanced(&found.Tally)
}
