package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/voting"
)

// Layout is the part of a cluster's description that the log replicates.
//
// Invariant: a layout leaves the leader only once it is released. So layouts
// have one history, and of any two the one with the higher Version is the newer.
type Layout struct {
	Version uint64 `toml:"version,omitempty" json:"version"` // 0 until the first change
	// MoveRate limits the bytes a second at which one store takes over partitions.
	MoveRate Size      `toml:"move_rate,omitempty" json:"move_rate,omitempty"`
	Sites    []Site    `toml:"site" json:"sites"` // in rank order
	Entries  []Entry   `toml:"entry" json:"entries"`
	Retired  []Retired `toml:"retired,omitempty" json:"retired,omitempty"`
	// Era is zero until a recovery is forced.
	Era voting.Era `toml:"era,omitempty" json:"era,omitzero"`
}

// Retired is a place that has left for good. Its name and number are never used again.
type Retired struct {
	Name string      `toml:"name" json:"name"`
	Host voting.Host `toml:"host" json:"host"`
}

const defaultMoveRate = 32 << 20

// MoveBytesPerSecond is MoveRate, or its default.
func (l *Layout) MoveBytesPerSecond() int64 { return int64(cmp.Or(l.MoveRate, defaultMoveRate)) }

// Clone gives a copy that may be changed until it is shared.
func (c *Cluster) Clone() *Cluster {
	clone := *c
	clone.Sites, clone.Entries, clone.Retired = slices.Clone(c.Sites), slices.Clone(c.Entries), slices.Clone(c.Retired)
	for i := range clone.Sites {
		clone.Sites[i].Stores = slices.Clone(clone.Sites[i].Stores)
	}
	return &clone
}

// InEra gives the first layout of an era. Its version is above any that the lost
// voters can have made, so theirs give way to it like any older ones.
func (c *Cluster) InEra(era voting.Era) *Cluster {
	next := c.Clone()
	next.Era, next.Version = era, uint64(era.FirstTerm())
	return next
}

// Gone reports whether p was once a process of the cluster, and can never be one again.
func (c *Cluster) Gone(p Process) bool {
	if site, ok := c.Site(p.Place()); ok {
		return p.Role() == RoleStore && !c.Has(p) && p.storeNumber() < site.NextStore
	}
	return slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Name == p.Place() })
}

// NextHost is the number for a new place: above all that there are, and all that there were.
func (c *Cluster) NextHost() voting.Host {
	return slices.Max(slices.Collect(maps.Keys(c.Voting().Names))) + 1
}

// fingerprint covers all that decides who holds data and who votes. It leaves out
// addresses, which an operator may edit in the files of a stopped cluster.
func (l *Layout) fingerprint() string {
	var b strings.Builder
	fmt.Fprintln(&b, l.Version, l.Retired)
	if l.Era.Number != 0 {
		fmt.Fprintln(&b, l.Era)
	}
	for _, site := range l.Sites {
		fmt.Fprintln(&b, site.Name, site.Host, site.Retiring)
		for _, store := range site.Stores {
			fmt.Fprintln(&b, store.Number, store.Partitions, store.Coming, store.Going, store.Draining)
		}
	}
	for _, entry := range l.Entries {
		fmt.Fprintln(&b, entry.Name, entry.Host, entry.Retiring)
	}
	return fmt.Sprintf("%016x", xxhash.Sum64String(b.String()))
}

// Agrees reports whether two layouts have the same version, places and placement.
func (l *Layout) Agrees(other *Layout) bool { return l.fingerprint() == other.fingerprint() }

// sealedLayout is a layout in the log, in a folder, or on its way to a peer.
type sealedLayout struct {
	Cluster  string          `json:"cluster"`
	Layout   json.RawMessage `json:"layout"`
	Checksum uint64          `json:"checksum,string"`
}

// ErrForeignLayout reports the layout of another cluster, such as one that a backup brought along.
var ErrForeignLayout = errors.New("the layout belongs to another cluster")

// EncodeLayout gives what WithLayout reads.
func (c *Cluster) EncodeLayout() []byte { return seal(c.ID, mustMarshal(c.Layout)) }

func seal(clusterID string, layout []byte) []byte {
	return mustMarshal(sealedLayout{clusterID, layout, checksumOf(clusterID, layout)})
}

func checksumOf(clusterID string, layout []byte) uint64 {
	return xxhash.Sum64(append([]byte(clusterID), layout...))
}

func mustMarshal(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("cluster: encoding %+v: %v", value, err))
	}
	return text
}

// WithLayout gives the cluster with an encoded layout in the place of its own.
func (c *Cluster) WithLayout(encoded []byte) (*Cluster, error) {
	var sealed sealedLayout
	if err := json.Unmarshal(encoded, &sealed); err != nil {
		return nil, fmt.Errorf("layout: %w", err)
	}
	if checksumOf(sealed.Cluster, sealed.Layout) != sealed.Checksum {
		return nil, errors.New("the layout fails its checksum")
	}
	if sealed.Cluster != c.ID {
		return nil, ErrForeignLayout
	}
	next := *c
	next.Layout = Layout{}
	if err := json.Unmarshal(sealed.Layout, &next.Layout); err != nil {
		return nil, fmt.Errorf("layout: %w", err)
	}
	if err := next.Validate(); err != nil {
		return nil, fmt.Errorf("layout %d: %w", next.Version, err)
	}
	return &next, nil
}
