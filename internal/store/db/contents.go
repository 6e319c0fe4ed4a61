package db

import (
	"errors"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

func contentsOf(at logpos.Position, parts *PartitionState) storedir.Contents {
	if at.Index <= Genesis {
		return storedir.Contents{}
	}
	return storedir.Contents{At: at, Partitions: parts.Held}
}

// ReadContents says what would be lost with a database that is closed, and may be damaged. It changes no file.
// If the database cannot be read as far as its receipt, it is taken to have every partition.
// If the receipt is unreadable as well, its position is unknown.
func ReadContents(env storeconf.Environment) storedir.Contents {
	receipt, vouched := env.Dir.Receipt(env.Dir.Current())
	contents := storedir.Contents{At: receipt, Partitions: cluster.AllPartitions()}
	if vouched && receipt.Index <= Genesis { // it was empty or unfinished
		contents = storedir.Contents{}
	}
	env.Budget = storeconf.DivideMemory(storeconf.MinMemoryBytes)
	d, err := openWith(env, true, func(d *DB) error {
		names, unlisted := d.Dir.Files.List(d.Dir.Current())
		state, err := d.readDurableOfDamaged()
		if errors.Join(unlisted, err) == nil && d.checkAgainstReceipt(state, manifestInUse(names)) == nil {
			contents = contentsOf(state.Applied.Position, state.Partitions)
		}
		return nil
	})
	if err == nil {
		d.table.Close()
		_ = d.pebble.Close() // it was open only for reading
	}
	return contents
}
