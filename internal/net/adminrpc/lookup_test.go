package adminrpc

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"holdout/internal/net/hostnames"
)

func TestAProcessIsNotSilentWhileItsNameIsBeingLookedUp(t *testing.T) {
	client := serve(t, func(_ context.Context, _ string, to io.WriteCloser) error {
		io.WriteString(to, "text")
		return to.Close()
	})
	client.Cluster.Sites[0].Log.Admin = strings.Replace(client.Cluster.Sites[0].Log.Admin, "127.0.0.1", "ash.invalid", 1)
	hasty, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	answer, system := make(chan struct{}), hostnames.System
	t.Cleanup(func() { hostnames.System = system })
	hostnames.System = &hostnames.Resolver{Connect: new(net.Dialer).DialContext, Lookup: func(context.Context, string, string) ([]netip.Addr, error) {
		giveUp()
		<-answer
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}}

	if _, err := zero.Open(hasty, client, self, ""); !errors.Is(err, hostnames.ErrPending) || errors.Is(err, ErrSilent) {
		t.Errorf("a request that ended during the lookup gave %v", err)
	}
	close(answer)
	if err := client.For(client.Cluster).LookupProblem(self); err != nil {
		t.Errorf("the name was not awaited: %v", err)
	}
	body, err := zero.Open(t.Context(), client, self, "")
	if err != nil {
		t.Fatal(err)
	}
	body.Close()
}
