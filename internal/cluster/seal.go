package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/format"
)

// sealedLayout is a layout in the log, in a folder, or on its way to a peer.
type sealedLayout struct {
	Cluster  string          `json:"cluster"`
	Layout   json.RawMessage `json:"layout"`
	Checksum uint64          `json:"checksum,string"`
}

// ErrForeignLayout reports the layout of another cluster.
var ErrForeignLayout = errors.New("the layout belongs to another cluster")

// EncodeLayout gives what WithLayout reads.
func (c *Cluster) EncodeLayout() []byte { return seal(c.ID, mustMarshal(c.Layout)) }

// WithLayout gives the cluster with an encoded layout in the place of its own. One of an older release gets format.Oldest.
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
	err := json.Unmarshal(sealed.Layout, &next.Layout) // it fills in what it can
	if err := cmp.Or(format.Check(next.Format), err); err != nil {
		return nil, fmt.Errorf("layout: %w", err)
	}
	next.Format = max(next.Format, format.Oldest)
	if err := next.Validate(); err != nil {
		return nil, fmt.Errorf("layout %d: %w", next.Version, err)
	}
	return &next, nil
}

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
