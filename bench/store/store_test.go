//go:build linux

package main

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/load"
	"holdout/internal/lab/ports"
)

func TestMain(m *testing.M) { demotest.MainOfOneCluster(m) }

// The phase is run for its figures, which it sets only if every answer was right. A busy machine may fail to carry the rate.
func TestASmallPhaseFillsItsRows(t *testing.T) {
	binary := demotest.Binary(t)
	b := &bench{binaries: [builds]string{binary, binary}, scale: 0.004, duration: 4 * time.Second, port: ports.Reserve(t), progress: t.Output()}
	if err := b.run(t.Context(), []string{"keys"}); err != nil && !errors.Is(err, errNotCarried) {
		t.Fatal(err)
	}
	if err := b.table.missing(); err != nil || len(b.table.rows) != 6 {
		t.Errorf("%v\n%s", err, &b.table)
	}
}

func TestARateThatIsNotCarriedFails(t *testing.T) {
	report := func(writes, reads float64, unsent int64) *load.Report {
		offered := load.Options{WriteRate: 100, ReadRate: 400, Duration: time.Minute}
		return &load.Report{Options: offered, Writes: load.Waits{Rate: writes}, Reads: load.Waits{Rate: reads}, Unsent: unsent}
	}
	if err := carried(report(99.5, 400, 0)); err != nil {
		t.Error(err)
	}
	for _, r := range []*load.Report{report(98, 400, 0), report(100, 390, 0), report(100, 400, 1)} {
		if carried(r) == nil {
			t.Errorf("passed: %v", r)
		}
	}
}

func TestAMissingFigureIsNamed(t *testing.T) {
	var figures table
	figures.set("a write", oldBuild, 11)
	if err := figures.missing(); err == nil || !strings.Contains(err.Error(), `new build has no figure for "a write"`) {
		t.Errorf("with one build: %v", err)
	}
	if figures.set("a write", newBuild, math.Inf(1)); figures.missing() == nil {
		t.Error("a division by zero passed")
	}
	if figures.set("a write", newBuild, 4); figures.missing() != nil {
		t.Error(figures.missing())
	}
}

func TestGrowthCountsALinkedFileOnceAndADeletedOneWhole(t *testing.T) {
	dir := t.TempDir()
	table, redo := filepath.Join(dir, "1.sst"), filepath.Join(dir, "redo-1")
	if err := errors.Join(os.WriteFile(table, make([]byte, 100), 0o600), os.WriteFile(redo, make([]byte, 5), 0o600)); err != nil {
		t.Fatal(err)
	}
	stop := watchGrowth(dir)
	err := errors.Join(os.Link(table, filepath.Join(dir, "2.sst")), os.Truncate(table, 130), os.Truncate(redo, 12), os.Remove(redo))
	if grown := stop(); err != nil || grown["Pebble"] != 30 || grown["redo log"] != 7 {
		t.Errorf("%v, %v", grown, err)
	}
}
