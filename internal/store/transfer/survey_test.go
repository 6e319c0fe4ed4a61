package transfer

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
)

func TestAStoreWithNoPeerAsksForNoneToBeBroughtBack(t *testing.T) {
	for ending, refusals := range map[string][]string{"from index 7 on": nil, "holds them (chi/store-0: down)": {"chi/store-0: down"}} {
		if err := errNoSource(cluster.AllPartitions(), 7, refusals); !strings.HasSuffix(err.Error(), ending) {
			t.Errorf("%q does not end with %q", err, ending)
		}
	}
}
