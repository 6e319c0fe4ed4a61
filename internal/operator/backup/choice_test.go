package backup

import (
	"strings"
	"testing"

	"holdout/internal/storage/objstore"
)

func TestARepositoryThatHasLostItsOwnerIsNotTakenForAFolder(t *testing.T) {
	dir := t.TempDir()
	bucket, err := objstore.Open(dir)
	if err == nil {
		err = bucket.Put(t.Context(), "snapshots/000000000000/0000000000000031-1799429871140-0-0-e14e4606baaea783.json", nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := (Choice{From: dir}).Open(t.Context()); err == nil || !strings.Contains(err.Error(), "no repository.json") {
		t.Errorf("the error does not name the missing object: %v", err)
	}
}
