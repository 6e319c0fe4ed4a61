package db

import "testing"

func TestTheSizeOfOneBatchDoesNotPassToTheNext(t *testing.T) {
	const largeBytes = 8<<20 + 1
	d := newHoldRig(t).DB
	for range 10 { // Pebble's pool does not always hand back the same batch
		large := d.newBatch(largeBytes)
		large.set([]byte("key"), nil)
		if room := cap(large.pebble.Repr()); room != largeBytes {
			t.Fatalf("a batch for %d bytes has room for %d", largeBytes, room)
		}
		must(t, large.pebble.Close())

		empty := d.pebble.NewBatch()
		if room := cap(empty.Repr()); room >= largeBytes {
			t.Fatalf("an empty batch has allocated %d bytes", room)
		}
		must(t, empty.Close())
	}
}
