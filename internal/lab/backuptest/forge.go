package backuptest

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/storage/backupfile"
)

// Forge copies a backup of plain files with edited records, under valid checksums. A record that is set to nil is left out.
func Forge(t *testing.T, dir string, edit func(records map[string][]byte)) *backupfile.Backup {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	original, err := backupfile.Open(dir)
	check(err)
	records := map[string][]byte{}
	for p := range cluster.AllPartitions().All() {
		check(original.Walk(t.Context(), p, func(key, value []byte) error {
			records[string(key)] = bytes.Clone(value)
			return nil
		}))
	}
	edit(records)

	forged := &backupfile.Backup{Dir: t.TempDir(), Manifest: backupfile.Manifest{Summary: backupfile.Summary{HashSecret: original.HashSecret, At: original.At}}}
	for p := range cluster.AllPartitions().All() {
		var file bytes.Buffer
		w := backupfile.NewWriter(&file, p, forged.At)
		for key, value := range records {
			if value != nil && cluster.PartitionOf(original.HashSecret, []byte(key)) == p {
				check(w.Add([]byte(key), value))
			}
		}
		check(errors.Join(w.Finish(), os.WriteFile(forged.Path(p), file.Bytes(), 0o600)))
		forged.Files[p], err = backupfile.Read(&file, forged.HashSecret, p, forged.At, func(key, value []byte) error { forged.Tally.Count(key, value); return nil })
		check(err)
	}
	check(forged.Seal())
	return forged
}
