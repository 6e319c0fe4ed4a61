package maintenance

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

func TestOnlyACopyThatIsInServiceCanBeTrusted(t *testing.T) {
	for name, test := range map[string]struct {
		serves  cluster.PartitionSet
		problem error
		refused bool
	}{
		"it serves the partition": {serves: cluster.AllPartitions()},
		"it lacks the partition":  {refused: true},
		"it is out of service":    {problem: errors.New("its log has gone on"), refused: true},
	} {
		c, mux := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, 1), http.NewServeMux()
		storeapi.Inventory.Handle(mux, func(context.Context, struct{}) (storeapi.Stock, error) {
			return storeapi.Stock{Partitions: test.serves}, test.problem
		})
		server := httptest.NewServer(adminrpc.Identify(c, storeOf("ash"), mux))
		t.Cleanup(server.Close)
		c.Sites[0].Stores[0].Admin = server.Listener.Addr().String()
		c.SetRuling(7, cluster.Ruling{Trusted: c.Stores("ash")})
		if err := RefuseIfOutOfService(t.Context(), adminrpc.NewClient(c), c, c.Ruled()); (err != nil) != test.refused {
			t.Errorf("%s, and the answer is %v", name, err)
		}
	}
}
