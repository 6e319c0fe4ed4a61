package backuprepo

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/objstore"
)

const (
	snapshotsDir   = "snapshots/"
	provisionalDir = "provisional/"
)

// A Snapshot is the state at one position, as the name of its manifest describes it.
type Snapshot struct {
	ID string
	Position
	// Leaderless means that the stores were read as they stood. They may have been joined from
	// several positions, so neither the log nor a later snapshot is ever applied on top of it.
	Leaderless bool

	// A provisional manifest keeps its data from being pruned, but nothing may rely on it. See Draft.publish.
	provisional bool
	// writtenMillis is when a listing says that the manifest of a leaderless snapshot was written. Its stores may have stood still long before.
	writtenMillis int64
}

func (s Snapshot) name() string {
	dir, kind := snapshotsDir, ""
	if s.provisional {
		dir = provisionalDir
	}
	if s.Leaderless {
		kind = "-leaderless"
	}
	return fmt.Sprintf("%s%012d/%s-%s%s.json", dir, s.Era, s.inName(), s.ID, kind)
}

var snapshotName = regexp.MustCompile(`^\w+/(\d+)/` + positionPattern + `-` + idPattern + `(-leaderless)?\.json$`)

// HasSnapshots reports whether a local directory has the snapshots of a repository, even if it has lost its repository.json.
func HasSnapshots(dir string) bool {
	manifests, _ := fs.Glob(os.DirFS(dir), snapshotsDir+"*/*.json") // the pattern is valid
	return slices.ContainsFunc(manifests, snapshotName.MatchString)
}

// Snapshots lists the snapshots, oldest first.
func (r *Repository) Snapshots(ctx context.Context) ([]Snapshot, error) {
	return r.allManifests(ctx, snapshotsDir)
}

func (r *Repository) allManifests(ctx context.Context, dir string) (all []Snapshot, err error) {
	err = persist(ctx, func() error {
		all, err = r.listManifests(ctx, dir, Position{})
		return err
	})
	return all, err
}

// SnapshotsFrom lists the snapshots at or after a position, oldest first.
func (r *Repository) SnapshotsFrom(ctx context.Context, from Position) ([]Snapshot, error) {
	return r.listManifests(ctx, snapshotsDir, from)
}

func (r *Repository) listManifests(ctx context.Context, dir string, from Position) (all []Snapshot, err error) {
	err = r.bucket.List(ctx, dir, fmt.Sprintf("%s%012d/%016d", dir, from.Era, from.Index), func(o objstore.Object) bool {
		if m := snapshotName.FindStringSubmatch(o.Name); m != nil {
			if s := (Snapshot{ID: m[6], Position: parsePosition(m[1:]), Leaderless: m[7] != "", provisional: dir == provisionalDir}); s.name() == o.Name || s.receiptName() == o.Name {
				if s.Leaderless {
					s.writtenMillis = o.Modified.UnixMilli()
				}
				all = append(all, s)
			}
		}
		return true
	})
	return all, r.blame(dir, err)
}

// A Manifest lists all that a snapshot consists of. It never refers to another manifest, so any snapshot can be deleted.
type Manifest struct {
	Snapshot      `json:"-"`
	At            backupfile.Moment        `json:"at"`
	Keys          string                   `json:"keys"` // a hash of the recipients of all its objects
	MayLackWrites bool                     `json:"may_lack_writes,omitempty"`
	Parts         [cluster.Partitions]Part `json:"parts"`
	// Terms is the lineage of the log up to the snapshot, which tells whether an earlier position is of its history.
	// It is nil if release 1.4.0 or an earlier one wrote the manifest.
	Terms logpos.Lineage `json:"terms,omitempty"`

	// Tally counts the accounts, open holds and keys, and their money. It is kept under seal, so it is zero until unsealTally.
	Tally schema.Tally `json:"-"`

	checksum string
	sealed   []byte
}

// Bytes is the size of the snapshot's records in the repository. Other snapshots may share them.
func (m *Manifest) Bytes() (sum int64) {
	for _, part := range m.Parts {
		for _, l := range part.layers() {
			sum += l.Bytes
		}
	}
	return sum
}

// A document is JSON that can be read and checked without a key: a manifest, or a finished partition of a draft.
type document struct {
	Checksum string          `json:"checksum"` // the SHA-256 of the object's name and of Content
	Content  json.RawMessage `json:"content"`
	// Sealed is a manifest's tally. It is sealed under the checksum as its name, and so vouches for the content.
	Sealed         []byte   `json:"sealed,omitempty"`
	SealedChecksum Checksum `json:"sealed_checksum,omitzero"`
}

func checksumOf(name string, content []byte) string {
	sum := sha256.Sum256(append([]byte(name), content...))
	return hex.EncodeToString(sum[:])
}

func (r *Repository) putDocument(ctx context.Context, name string, content any) (bytes int64, err error) {
	text, err := r.encodeDocument(name, content)
	if err != nil {
		return 0, err
	}
	return int64(len(text)), r.put(ctx, name, text)
}

func (r *Repository) encodeDocument(name string, content any) (_ []byte, err error) {
	var d document
	if d.Content, err = json.Marshal(content); err != nil {
		return nil, err
	}
	d.Checksum = checksumOf(name, d.Content)
	if m, isManifest := content.(*Manifest); isManifest {
		text, _ := json.Marshal(&m.Tally) // it holds only numbers
		if d.Sealed, err = r.seal(d.Checksum, text); err != nil {
			return nil, err
		}
		d.SealedChecksum = objectChecksum(name, d.Sealed)
	}
	return json.Marshal(d)
}

func (r *Repository) getDocument(ctx context.Context, name string, content any) (d document, err error) {
	text, err := r.get(ctx, name)
	if err != nil {
		return d, err
	}
	if json.Unmarshal(text, &d) != nil || d.Checksum != checksumOf(name, d.Content) || json.Unmarshal(d.Content, content) != nil {
		return d, r.blame(name, errDamaged)
	}
	return d, nil
}

// manifest reads all of a manifest but its tally. It needs no key.
func (r *Repository) manifest(ctx context.Context, s Snapshot) (*Manifest, error) {
	m := &Manifest{Snapshot: s}
	d, err := r.getDocument(ctx, s.name(), m)
	if err != nil {
		return nil, err
	}
	m.checksum, m.sealed = d.Checksum, d.Sealed
	if err = format.Check(m.At.Format); err == nil && hasChecksums(m.At) && d.SealedChecksum != objectChecksum(s.name(), d.Sealed) {
		err = errDamaged
	}
	return m, r.blame(s.name(), err)
}

// About is what a snapshot's manifest says of it as a whole, and its name does not.
type About struct {
	Position logpos.Position
	Keys     string // see KeysOf
	Unproven bool   // see unproven.go
}

// About gives zero if the manifest is lost or damaged.
func (r *Repository) About(ctx context.Context, s Snapshot) (About, error) {
	m, err := r.manifest(ctx, s)
	if isDamage(err) {
		return About{}, nil
	} else if err != nil {
		return About{}, err
	}
	return About{positionOf(m.At), m.Keys, isUnproven(m.At)}, nil
}

// ChangesKeys reports whether the newest snapshot is known to be for other recipients than the next would be.
func (r *Repository) ChangesKeys(ctx context.Context) (bool, error) {
	m, err := r.newestManifest(ctx)
	return m != nil && m.Keys != r.keys, err
}

// unsealTally fills in a manifest's tally, and so proves that the cluster wrote the manifest.
func (r *Repository) unsealTally(m *Manifest) error {
	text, err := r.unseal(m.checksum, m.sealed)
	if err == nil {
		err = json.Unmarshal(text, &m.Tally)
	}
	return r.blame(m.name(), err)
}
