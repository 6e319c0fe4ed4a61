package admin

import (
	"fmt"
	"slices"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
)

// EntryStatus describes one entry point.
type EntryStatus struct {
	Rank        int    `json:"rank"` // from 1
	Region      string `json:"region,omitempty"`
	Address     string `json:"address"`    // of its first gateway, for clients; empty if it has only a witness
	GatewayUp   bool   `json:"gateway_up"` // any of them
	WitnessUp   bool   `json:"witness_up"`
	Seated      bool   `json:"seated"`                 // its witness is on the panel
	WhyUnseated string `json:"why_unseated,omitempty"` // if the leader is keeping it off
	// Surplus means that its witness is healthy, and is kept off the panel so that no region has most of that.
	Surplus  bool   `json:"surplus,omitempty"`
	Retiring bool   `json:"retiring"`
	Writable bool   `json:"writable"`          // through any of its gateways
	Problem  string `json:"problem,omitempty"` // why not

	Traffic                  // the sum of its gateways', with the worst of their latencies
	Gateways []GatewayStatus `json:"gateways"`

	witnessExcused bool
	witnessUnheard bool // see errNoTime
	witnessFenced  bool
}

// GatewayStatus describes one gateway.
type GatewayStatus struct {
	Name     cluster.Process `json:"name"`
	Address  string          `json:"address"` // for clients
	Up       bool            `json:"up"`
	Leaving  bool            `json:"leaving,omitempty"`
	Writable bool            `json:"writable"`
	Problem  string          `json:"problem,omitempty"`
	Traffic
	CostlyClient *gatewayapi.CostlyClient `json:"costly_client,omitempty"`

	excused bool
}

// Traffic is what clients are doing.
type Traffic struct {
	Connections int             `json:"connections"`
	Waiting     int             `json:"waiting"` // commands without an answer yet
	Writes      gatewayapi.Flow `json:"writes"`
	Reads       gatewayapi.Flow `json:"reads"`
}

// Plus adds the rates, and takes the worse latencies.
func (t Traffic) Plus(other Traffic) Traffic {
	both := func(a, b gatewayapi.Flow) gatewayapi.Flow {
		return gatewayapi.Flow{PerSecond: a.PerSecond + b.PerSecond, P50: max(a.P50, b.P50), P99: max(a.P99, b.P99)}
	}
	return Traffic{t.Connections + other.Connections, t.Waiting + other.Waiting, both(t.Writes, other.Writes), both(t.Reads, other.Reads)}
}

func (a answers) entry(e cluster.Entry, rank int, view *logapi.Status) EntryStatus {
	entry := EntryStatus{
		Rank: rank, Region: e.Region, Retiring: e.Retiring, Surplus: slices.Contains(view.SurplusWitnesses, e.Name), Gateways: []GatewayStatus{},
		WitnessUp: a.up[cluster.WitnessAt(e.Name)], Seated: slices.Contains(view.Panel, e.Name), WhyUnseated: view.Voting.Unseated[e.Host],
		witnessExcused: a.excused(cluster.WitnessAt(e.Name)), witnessFenced: a.isFenced(cluster.WitnessAt(e.Name)),
		witnessUnheard: slices.Contains(a.unheard, cluster.WitnessAt(e.Name)),
	}
	if !e.WitnessOnly() {
		entry.Address, entry.Problem = e.Gateways[0].Client, "no gateway of it answers"
	}
	for _, laid := range e.Gateways {
		g := a.gateway(cluster.NthGatewayAt(e.Name, laid.Number), laid, view)
		entry.Gateways, entry.Traffic = append(entry.Gateways, g), entry.Plus(g.Traffic)
		if g.Up && !entry.Writable {
			entry.GatewayUp, entry.Writable, entry.Problem = true, g.Writable, g.Problem
		}
	}
	return entry
}

func (a answers) gateway(name cluster.Process, laid cluster.Gateway, view *logapi.Status) GatewayStatus {
	own, answered := a.gateways[name]
	g := GatewayStatus{Name: name, Address: laid.Client, Up: answered, Leaving: laid.Leaving, excused: a.excused(name)}
	if !answered {
		g.Problem = "does not answer"
		return g
	}
	g.Traffic, g.CostlyClient = Traffic{own.Connections, own.Waiting, own.Writes, own.Reads}, own.CostlyClient
	switch {
	case a.awaitsRecovery(own):
		g.Problem = "waits for an unfinished `holdout recover`"
	case !own.Writable && !view.Writable, own.Writable && own.Leader == "":
		g.Problem = "waits for a leader that takes writes"
	case !own.Writable:
		g.Problem = own.Reason
	case a.writesThroughUnseenLeader(own, view):
		g.Writable = true
	case !view.Writable && a.mayLead(own.Leader):
		g.Problem = fmt.Sprintf("says that it writes through %s, which this machine could not confirm", own.Leader)
	case !view.Writable || own.Leader != view.Site:
		g.Problem = fmt.Sprintf("waits for %s, which takes no writes", own.Leader)
	default:
		g.Writable = true
	}
	return g
}

// writesThroughUnseenLeader reports a gateway whose word must do, because its leader runs but does not answer this asker.
func (a answers) writesThroughUnseenLeader(g *gatewayapi.Status, view *logapi.Status) bool {
	hidden := g.Leader != "" && g.Leader == a.hiddenLeader && a.logs[g.Leader] == nil
	return g.Writable && !view.Writable && (hidden || a.denies(cluster.LogAt(g.Leader)))
}

// mayLead reports that only this asker's lack of time leaves a gateway's word of this leader unconfirmed.
func (a answers) mayLead(site string) bool {
	log := cluster.LogAt(site)
	return slices.Contains(a.unheard, log) || a.unconfirmed && !a.up[log] && !a.ended[log]
}

// awaitsRecovery reports a gateway that was fenced for an era which no log in reach has entered.
func (a answers) awaitsRecovery(g *gatewayapi.Status) bool {
	for _, log := range a.logs {
		if !log.IsBeforeEra(g.Era) {
			return false
		}
	}
	return g.Era != 0 && len(a.logs) > 0 && !g.Writable
}
