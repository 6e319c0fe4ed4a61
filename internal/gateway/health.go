package gateway

import (
	"context"
	"errors"
	"net/http"
	"syscall"

	"holdout/internal/cluster"
	"holdout/internal/gateway/siblings"
	"holdout/internal/net/adminrpc"
)

const healthPath = "/sibling"

// Views adds, to the admin address, what the other gateways of the entry point ask.
func (s *Server) Views(mux *http.ServeMux) {
	mux.HandleFunc("GET "+healthPath, func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, s.health()) })
}

// healthOf asks on the admin address, where the machine of a dead process refuses the connection at once.
func (s *Server) healthOf(ctx context.Context, gateway cluster.Process) (health siblings.Health) {
	if gateway == s.cfg.Self {
		return s.health()
	}
	client := adminrpc.ClientOf(s.cfg)
	if !client.Cluster.Has(gateway) {
		return siblings.Health{HungUp: true}
	}
	if err := client.Get(ctx, gateway, healthPath, &health); err != nil {
		unreachable := ctx.Err() != nil || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
		return siblings.Health{HungUp: !unreachable}
	}
	return health
}

// health believes what the leader says, unlike Status: it decides only where a client goes, and must be quick.
func (s *Server) health() siblings.Health {
	sh := s.shards.all[0]
	sh.lock()
	defer sh.unlock()
	return siblings.Health{Accepting: sh.listening.Load() && !sh.stopping(), HungUp: sh.stopping(), Writable: sh.obstacle() == "", WritableFor: sh.now - sh.unwritableAt}
}
