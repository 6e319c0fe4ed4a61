// Package backuprepo is the format of a backup repository: incremental snapshots and an archive of the
// log, compressed and encrypted, in object storage. journal/backup-repository.md gives the reasons.
//
// A repository belongs to one cluster. Its objects are:
//
//	repository.json               which cluster that is, and whether the objects are encrypted
//	snapshots/POSITION-ID.json    the manifest of a snapshot, which lists the layers of each partition (manifest.go)
//	receipts/POSITION-ID.json     shows the loss of that manifest (receipts.go)
//	receipts/complete             says that no snapshot lacks both
//	data/PARTITION/LAYER-N        a layer's records (part.go); beside them their fingerprints, and which of them still count
//	postings/UPTIME-ID.json       the layers of postings that outlive a snapshot (keptpostings.go)
//	postings/keep.json            for how long they do; this and those have receipts too
//	log/ERA/SHARD/POSITION-...    a segment: some consecutive entries of the released log (segment.go)
//	ends/SITE[.ERA].json          where the last segment of that site and era ends (ends.go)
//	pending/ID/...                a snapshot that is being made, and the partitions that it has finished (pending.go)
//	pending/probe                 written by CheckWritable
//	provisional/POSITION-ID.json  a copy of a manifest, during its commit
//
// Invariant: a manifest is written after all that it lists, and deleted before any of it. So whatever
// is interrupted, each snapshot that can be listed can be restored. Only the objects under pending/, ends/ and postings/ are ever replaced.
//
// Names and manifests show positions, times and sizes, but nothing of clients' data. So making, listing and
// pruning backups need no key that can read them. A restore resolves a Point (point.go) and reads its records (replay.go).
// An export finds the postings (postings.go) and reads them (readpostings.go).
package backuprepo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/keyhash"
	"holdout/internal/storage/objstore"
)

const (
	ownerName = "repository.json"
	// layoutVersion numbers the form of the objects. The records and entries in them have the cluster's own format.
	layoutVersion = 1

	// A transfer is tried again for this long while the object store is unavailable.
	retryFor   = time.Minute
	retryPause = time.Second
)

// Owner is the content of repository.json.
type Owner struct {
	Version   int    `json:"version"`
	Cluster   string `json:"cluster"`
	ClusterID string `json:"cluster_id"`
	// SecretFingerprint is that of the cluster's hash secret.
	SecretFingerprint string `json:"secret_fingerprint"`
	Encrypted         bool   `json:"encrypted"`
}

// A Repository may be used from several goroutines.
type Repository struct {
	Owner
	// Progress, if it is set, is told how far a restore, a verification or a pruning has come. The calls do not overlap.
	Progress func(done, total int)

	bucket objstore.Bucket
	limits limits

	compressor   func() *zstd.Encoder
	decompressor func() *zstd.Decoder

	// secret is the cluster's hash secret. A writer has it from the cluster file, and a reader from the first object that it opens.
	secret atomic.Pointer[keyhash.Secret]

	// recordedEnd names an object under ends/ that is known to exist.
	recordedEnd atomic.Pointer[string]

	recipients []age.Recipient
	keys       string // a hash of the recipients
	identities []age.Identity
}

// limits are sizes that a test can lower.
type limits struct {
	pieceBytes  int
	mergedBytes int // of the changes that a replay keeps in memory
}

// ErrNoRepository says that a location has no repository.json.
var ErrNoRepository = errors.New("there is no backup repository")

// Open opens a repository for listing and pruning. With an identity, or if it is not encrypted, its data can be read too.
func Open(ctx context.Context, bucket objstore.Bucket, identities ...age.Identity) (*Repository, error) {
	r := &Repository{bucket: bucket, limits: limits{pieceBytes: PieceBytes, mergedBytes: 96 << 20}, identities: identities}
	r.compressor, r.decompressor = sync.OnceValue(newCompressor), sync.OnceValue(newDecompressor)
	text, err := bucket.Get(ctx, ownerName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: it has no %s", ErrNoRepository, bucket, ownerName)
	} else if err != nil {
		return nil, r.blame(ownerName, err)
	}
	if json.Unmarshal(text, &r.Owner) != nil || r.Version == 0 || r.ClusterID == "" {
		return nil, r.blame(ownerName, errDamaged)
	}
	if r.Version != layoutVersion {
		return nil, r.blame(ownerName, fmt.Errorf("it has version %d, and this release reads only version %d; use a later release", r.Version, layoutVersion))
	}
	r.bucket = objstore.Anchored(bucket, ownerName)
	return r, nil
}

// Attach opens a cluster's existing repository for writing.
func Attach(ctx context.Context, bucket objstore.Bucket, c *cluster.Cluster, settings cluster.Backup) (*Repository, error) {
	recipients, err := recipientsOf(settings)
	if err != nil {
		return nil, err
	}
	r, err := Open(ctx, bucket)
	switch {
	case err != nil:
		return nil, err
	case r.ClusterID != c.ID || r.SecretFingerprint != c.HashSecret.Fingerprint():
		return nil, fmt.Errorf("%s holds the backups of another cluster, %.64q with the id %.64q. Each cluster needs a location of its own, a restored one too", bucket, r.Cluster, r.ClusterID)
	case r.Encrypted && settings.Unencrypted:
		return nil, fmt.Errorf("%s holds encrypted backups, so it takes no unencrypted ones", bucket)
	case !r.Encrypted && !settings.Unencrypted:
		return nil, fmt.Errorf("%s holds unencrypted backups; encrypted ones need a location of their own", bucket)
	}
	r.secret.Store(new(c.HashSecret))
	r.recipients, r.keys = recipients, KeysOf(settings)
	return r, nil
}

// Create is Attach, but first makes the repository if the location is empty. A share that is not mounted looks empty too, so no server calls this.
func Create(ctx context.Context, bucket objstore.Bucket, c *cluster.Cluster, settings cluster.Backup) (*Repository, error) {
	if r, err := Attach(ctx, bucket, c, settings); !errors.Is(err, ErrNoRepository) {
		return r, err
	}
	empty := true
	if err := bucket.List(ctx, "", "", func(objstore.Object) bool { empty = false; return false }); err != nil {
		return nil, fmt.Errorf("%s: %w", bucket, err)
	}
	if empty { // several backups may get here at once, and they write the same
		text, _ := json.MarshalIndent(Owner{layoutVersion, c.Name, c.ID, c.HashSecret.Fingerprint(), !settings.Unencrypted}, "", "  ")
		err := bucket.Put(ctx, ownerName, append(text, '\n'))
		if err == nil {
			err = bucket.Put(ctx, receiptsComplete, nil)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", bucket, err)
		}
	}
	r, err := Attach(ctx, bucket, c, settings)
	if errors.Is(err, ErrNoRepository) {
		return nil, fmt.Errorf("%s is not empty, and has no %s; a backup repository needs a location of its own", bucket, ownerName)
	}
	return r, err
}

// CheckSettings finds the mistakes in a cluster file's table [backup] that show without any I/O.
func CheckSettings(settings cluster.Backup) error {
	if _, err := recipientsOf(settings); err != nil {
		return err
	}
	if !objstore.IsURL(settings.URL) && !filepath.IsAbs(settings.URL) {
		return errors.New("the location of the backups must be s3://BUCKET/PREFIX or an absolute path")
	}
	_, err := objstore.Open(settings.URL)
	return err
}

// CheckWritable writes a small object that nothing reads. A store that is full or read-only still answers listings, so only this can tell.
func (r *Repository) CheckWritable(ctx context.Context) error {
	return r.put(ctx, pendingDir+"probe", []byte("A log has checked that it can write here.\n"))
}

// Keys is KeysOf the settings with which the repository was attached.
func (r *Repository) Keys() string { return r.keys }

func (r *Repository) String() string { return r.bucket.String() }

// blame names the object that an error concerns.
func (r *Repository) blame(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s/%s: %w", strings.TrimSuffix(r.String(), "/"), name, err)
}

var (
	errMissing = errors.New("it is missing")
	errDamaged = errors.New("it is damaged: it was altered or cut short")
	errCold    = errors.New("it has been moved to a storage class such as Glacier, from which it cannot be read")
	errForeign = errors.New("it belongs to another cluster's backups, or was written under another name")
)

// isDamage tells what is wrong with an object itself from a failure to fetch it.
func isDamage(err error) bool {
	return errors.Is(err, errMissing) || errors.Is(err, errDamaged) || errors.Is(err, errForeign)
}

// persist repeats a call while the object store is unavailable. The time counts from its first failure, so a long call is repeated too.
func persist(ctx context.Context, call func() error) error {
	err := call()
	for failed := time.Now(); errors.Is(err, objstore.ErrUnavailable) && time.Since(failed) <= retryFor && clock.Sleep(ctx, retryPause); {
		err = call()
	}
	return err
}

func (r *Repository) put(ctx context.Context, name string, data []byte) error {
	return r.blame(name, persist(ctx, func() error { return r.bucket.Put(ctx, name, data) }))
}

func (r *Repository) get(ctx context.Context, name string) (data []byte, err error) {
	err = persist(ctx, func() error {
		data, err = r.bucket.Get(ctx, name)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = errMissing
	}
	return data, r.blame(name, err)
}

func (r *Repository) list(ctx context.Context, dir string) (all []objstore.Object, err error) {
	err = persist(ctx, func() error {
		all, err = objstore.All(ctx, r.bucket, dir)
		return err
	})
	return all, r.blame(dir, err)
}
