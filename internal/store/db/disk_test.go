package db

import (
	"bytes"
	"testing"
)

// A reader that took the files before a conversion and Pebble after it would find the accounts in neither.
func TestADiskThatIsOpenedDuringAConversionHasEveryAccount(t *testing.T) {
	files, h := newOldDatabase(t)
	d, err := openOnly(t, files)
	must(t, err)
	defer d.Close(false)
	var k disk
	must(t, k.openAround(d, func() {
		for worked := true; worked; must(t, err) {
			worked, err = d.convertAccounts()
		}
	}))
	defer k.close()
	expectConverted(t, d)
	want, found := h.StateAt(h.Last()), walked(t, k.walk)
	for _, key := range mixedKeys {
		r, err := k.get(pathOf(key))
		if must(t, err); !bytes.Equal(r.Value, want[string(key)]) || !bytes.Equal(found[string(key)], r.Value) {
			t.Fatalf("%q is read as %q and walked as %q; want %q", key, r.Value, found[string(key)], want[string(key)])
		}
	}
}
