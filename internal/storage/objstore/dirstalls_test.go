package objstore

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// Opening a FIFO blocks as a call to a dead mount does.
func TestAShareThatHangsIsUnavailable(t *testing.T) {
	d := directory(t.TempDir())
	if err := syscall.Mkfifo(d.path("object"), 0o600); err != nil {
		t.Fatal(err)
	}
	defer func(usual time.Duration) { shareStallLimit = usual }(shareStallLimit)
	shareStallLimit = 50 * time.Millisecond
	release := func() {
		if writer, err := os.OpenFile(d.path("object"), os.O_RDWR, 0); err == nil {
			writer.Close()
		}
	}
	defer release()
	defer time.AfterFunc(30*time.Second, release).Stop()
	if _, err := d.Get(t.Context(), "object"); !errors.Is(err, ErrUnavailable) {
		t.Errorf("it gives %v", err)
	}
}

func BenchmarkListingADirectoryOf1000(b *testing.B) {
	d := directory(b.TempDir())
	for i := range 1000 {
		if err := os.WriteFile(d.path(fmt.Sprint(i)), nil, 0o600); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		if _, err := All(b.Context(), d, ""); err != nil {
			b.Fatal(err)
		}
	}
}
