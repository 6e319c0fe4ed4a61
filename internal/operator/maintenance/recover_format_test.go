package maintenance

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
)

// Raising the format leaves the operator's cluster file as it was.
func TestARecoveryHasTheFormatOfTheSurvivorsAndNotOfTheClusterFile(t *testing.T) {
	simtest.Run(t, testARecoveryHasTheFormatOfTheSurvivorsAndNotOfTheClusterFile)
}

func testARecoveryHasTheFormatOfTheSurvivorsAndNotOfTheClusterFile(t *testing.T) {
	f := newFakeCluster(t)
	file, raised := f.Cluster.Clone(), f.Cluster.Clone()
	file.Format = format.Oldest
	raised.Format, raised.Version = format.Newest, file.Version+1
	for _, live := range f.layouts {
		if err := live.Adopt(raised); err != nil {
			t.Fatal(err)
		}
	}
	r, err := planRecovery(t.Context(), f.For(file), Choice{})
	if err != nil {
		t.Fatal(err)
	}
	if r.Format() != format.Newest {
		t.Errorf("the recovery is in format %d", r.Format())
	}
}

func TestARecoveryRefusesASurvivorThatRunsInAnOlderFormat(t *testing.T) {
	for _, active := range []format.Version{0, format.Third} { // release 1.2.0 names none
		s := &survivors{hearsay: map[cluster.Process]hearsay{"sea/log": {Format: format.Oldest}, "den/witness": {Format: active}}}
		wantError(t, s.refuseIfOlderFormat(), "den/witness runs in a format below 8")
	}
}
