package process

import (
	"fmt"
	"path/filepath"

	"holdout/internal/cluster"
	"holdout/internal/storage/datadir"
)

// A file whose name is suspensionName holds a cluster.Suspension. The eras are in the name,
// since a host could neither ignore contents that it cannot read, nor ever know when they lapse.
const (
	suspensionPrefix = "suspended-in-era-"
	suspensionName   = suspensionPrefix + "%d-for-%d"
)

// keepSuspension takes up the latest suspension in the folder, and keeps later ones there.
func (c Config) keepSuspension() error {
	names, err := c.Disk().List(c.Dir)
	if err != nil {
		return err
	}
	var kept *cluster.Suspension
	for _, name := range names {
		var s cluster.Suspension
		if _, err := fmt.Sscanf(name, suspensionName, &s.In, &s.For); err == nil && (kept == nil || s.In > kept.In || s.In == kept.In && s.For > kept.For) {
			kept = &s
		}
	}
	c.Layout.KeepSuspensionWith(kept, func(s cluster.Suspension) error {
		return datadir.WriteFileOn(c.Disk(), filepath.Join(c.Dir, fmt.Sprintf(suspensionName, s.In, s.For)), nil)
	})
	return nil
}
