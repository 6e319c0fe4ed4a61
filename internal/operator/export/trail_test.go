package export

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"holdout/internal/trail"
)

func sourceOf(entries ...trail.Entry) TrailSource {
	return func(_ context.Context, visit func(trail.Entry) error) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(entries[i])
		}
		return err
	}
}

func TestTheTrailIsExportedOnceInOrderAndAsText(t *testing.T) {
	source := sourceOf(
		trail.Entry{ID: trail.ID{1}, Millis: 3500, User: "ada", Address: "here", Action: "drain", Arguments: "chi", Outcome: trail.OK},
		trail.Entry{ID: trail.ID{2}, Millis: 2000, Action: "search", Arguments: "=1+1", Outcome: "two\nlines, \"quoted\""},
		trail.Entry{ID: trail.ID{1}, Millis: 3000, User: "ada", Address: "there", Action: "drain", Arguments: "chi", Outcome: trail.Unknown},
		trail.Entry{ID: trail.ID{3}, Millis: 2500, Action: "set", Arguments: "\xff", Outcome: "NOPERM"},
		trail.Entry{ID: trail.ID{4}, Millis: 1999, Action: "early"},
		trail.Entry{ID: trail.ID{5}, Millis: 4000, Action: "late"},
	)
	o := Options{File: filepath.Join(t.TempDir(), "trail.csv"), Format: CSV, Progress: io.Discard}
	rows, err := Trail(t.Context(), o, source, time.UnixMilli(2000), time.UnixMilli(4000))
	const want = "\uFEFFtime,user,address,action,arguments,outcome\n" +
		"1970-01-01T00:00:02.000Z,,,search,'=1+1,\"two\nlines, \"\"quoted\"\"\"\n" +
		"1970-01-01T00:00:02.500Z,,,set,base64:/w==,NOPERM\n" +
		"1970-01-01T00:00:03.000Z,ada,here,drain,chi,ok\n"
	if text, _ := os.ReadFile(o.File); err != nil || rows != 3 || string(text) != want {
		t.Errorf("it gave %d rows, %v:\n%s", rows, err, text)
	}
}

// BenchmarkTrail sorts and writes b.N entries.
func BenchmarkTrail(b *testing.B) {
	o := Options{File: filepath.Join(b.TempDir(), "trail.csv"), Format: CSV, Progress: io.Discard}
	_, err := Trail(b.Context(), o, func(_ context.Context, visit func(trail.Entry) error) (err error) {
		for i := 0; i < b.N && err == nil; i++ {
			err = visit(trail.Entry{ID: trail.IDOf(fmt.Sprint(i)), Millis: int64(i), User: "payments", Address: "10.0.6.1:40000", Action: "open", Arguments: "mint 5", Outcome: "NOPERM"})
		}
		return err
	}, time.Time{}, time.Time{})
	if err != nil {
		b.Fatal(err)
	}
}
