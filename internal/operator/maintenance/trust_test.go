package maintenance

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

func TestOnlyACopyThatIsInServiceCanBeTrusted(t *testing.T) {
	simtest.Run(t, testOnlyACopyThatIsInServiceCanBeTrusted)
}

func testOnlyACopyThatIsInServiceCanBeTrusted(t *testing.T) {
	for name, test := range map[string]struct {
		serves  cluster.PartitionSet
		problem error
		refused bool
	}{
		"it serves the partition": {serves: cluster.AllPartitions()},
		"it lacks the partition":  {refused: true},
		"it is out of service":    {problem: errors.New("its log has gone on"), refused: true},
	} {
		env := simtest.NewEnv(t)
		c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, env.FirstPort), http.NewServeMux()
		storeapi.Inventory.Handle(mux, func(context.Context, struct{}) (storeapi.Stock, error) {
			return storeapi.Stock{Partitions: test.serves}, test.problem
		})
		env.ServeAdmin(t, c, storeOf("ash"), mux)
		c.SetRuling(7, cluster.Ruling{Trusted: c.Stores("ash")})
		if err := RefuseIfOutOfService(t.Context(), env.AdminClient(c), c, c.Ruled()); (err != nil) != test.refused {
			t.Errorf("%s, and the answer is %v", name, err)
		}
	}
}
