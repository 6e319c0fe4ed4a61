package session

import (
	"net"
	"strconv"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// Every gateway also answers as a Redis Sentinel, so that an unmodified client finds another
// when its own dies. The "master" is the gateway that package siblings picks for the client's
// host, and the "other sentinels" are the rest of the entry point. There are no replicas.

const masterName = "holdout"

var replyNoSuchMaster = engine.Error("ERR No such master with that name")

func (s *session) sentinel(args [][]byte) engine.Reply {
	verb := lower(args[1])
	switch unknown := len(args) == 3 && string(args[2]) != masterName; {
	case unknown && verb == "get-master-addr-by-name":
		return engine.Reply{Kind: engine.KindNilArray}
	case unknown:
		return replyNoSuchMaster
	}
	layout := s.service.Config.Layout.Current()
	switch verb {
	case "myid":
		return bulk(string(s.service.Config.Self))
	case "replicas", "slaves":
		return engine.Array()
	case "sentinels":
		var others []engine.Reply
		for _, gateway := range s.service.otherGateways(layout) {
			others = append(others, describeGateway(layout, gateway, string(gateway), "sentinel"))
		}
		return engine.Array(others...)
	}
	master := s.service.gatewayFor(layout, s.connection.socket.RemoteAddr())
	if verb == "get-master-addr-by-name" {
		host, port := clientAddress(layout, master)
		return engine.Array(bulk(host), bulk(port))
	}
	described := describeGateway(layout, master, masterName, "master",
		"role-reported", "master", "num-slaves", "0", "num-other-sentinels", strconv.Itoa(len(s.service.otherGateways(layout))), "quorum", "1")
	if verb == "masters" {
		return engine.Array(described)
	}
	return described
}

// role answers ROLE, with which some clients check the master that a Sentinel named.
func (s *session) role([][]byte) engine.Reply {
	return engine.Array(bulk("master"), engine.Integer(0), engine.Array())
}

func describeGateway(layout *cluster.Cluster, gateway cluster.Process, name, flags string, more ...string) engine.Reply {
	host, port := clientAddress(layout, gateway)
	var pairs []engine.Reply
	for _, text := range append([]string{"name", name, "ip", host, "port", port, "runid", string(gateway), "flags", flags}, more...) {
		pairs = append(pairs, bulk(text))
	}
	return engine.Map(pairs...)
}

// clientAddress is where to dial a gateway. One that listens on all its interfaces is named by the host that its peers dial.
func clientAddress(layout *cluster.Cluster, name cluster.Process) (host, port string) {
	if gateway, ok := layout.Gateway(name); ok {
		if host, port, _ = net.SplitHostPort(gateway.Client); host == "" || net.ParseIP(host).IsUnspecified() {
			host, _, _ = net.SplitHostPort(gateway.Peer)
		}
	}
	return host, port
}

// otherGateways lists those of the entry point to which this one may send its clients. Package siblings asks each how it is.
func (s *Service) otherGateways(layout *cluster.Cluster) []cluster.Process {
	in := logapi.InService{Cluster: layout, Gateways: layout.AllGateways()}
	return in.SpareGateways(s.Config.Self.Place(), s.Config.Self)
}

// gatewayFor picks a client's gateway. If none is fit, this one at least was reached.
func (s *Service) gatewayFor(layout *cluster.Cluster, client net.Addr) cluster.Process {
	host, _, _ := net.SplitHostPort(client.String())
	if chosen, ok := s.Siblings.Choose(append(s.otherGateways(layout), s.Config.Self), host); ok {
		return chosen
	}
	return s.Config.Self
}
