package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAManifestIsDurableBeforeTheMarkerThatNamesIt(t *testing.T) {
	disk := vfs.NewCrashableMem()
	files := &FS{FS: disk}
	for _, name := range []string{"/MANIFEST-000009", "/marker.manifest.000002.MANIFEST-000009"} {
		if _, err := files.Create(name, vfs.WriteCategoryUnspecified); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/MANIFEST-000009"); err != nil {
		t.Errorf("a power cut could keep the marker and lose the manifest: %v", err)
	}
}
