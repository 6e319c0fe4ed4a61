package lognode

import (
	"slices"
	"sync"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lognode/sequencer"
)

// retentionPoll collects id_retention from the cluster files of the stores and gateways, during one term.
//
// Forgetting an id cannot be undone, so one outdated or mistyped file must not shorten the retention. And a gateway
// lets a command wait for a part of its own setting, so the cluster must keep ids for at least that long.
// The longest setting therefore counts, and the retention falls only once every one of them has been heard.
type retentionPoll struct {
	mu       sync.Mutex
	settings map[cluster.Process]time.Duration
	result   sequencer.RetentionSettings
	resultOf *cluster.Cluster // nil if result is out of date
}

// hearRetention takes a process's setting.
func (s *Server) hearRetention(from cluster.Process, setting time.Duration) {
	if r := s.leadership.Load(); r != nil && setting > 0 {
		r.retentions.hear(from, setting)
	}
}

func (p *retentionPoll) hear(from cluster.Process, setting time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.settings == nil {
		p.settings = map[cluster.Process]time.Duration{}
	}
	if p.settings[from] != setting {
		p.settings[from], p.resultOf = setting, nil
	}
}

// polled lists the processes that tell the leader their setting.
func polled(c *cluster.Cluster) []cluster.Process {
	return slices.DeleteFunc(c.Processes(), func(p cluster.Process) bool {
		return p.Role() != cluster.RoleStore && p.Role() != cluster.RoleGateway
	})
}

func (p *retentionPoll) count(c *cluster.Cluster) sequencer.RetentionSettings {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.resultOf != c {
		p.result, p.resultOf = sequencer.RetentionSettings{Complete: true}, c
		for _, process := range polled(c) {
			setting, heard := p.settings[process]
			p.result.Longest, p.result.Complete = max(p.result.Longest, setting), p.result.Complete && heard
		}
	}
	return p.result
}

func (r *leadership) retentionStatus(c *cluster.Cluster, inForce time.Duration) logapi.RetentionStatus {
	if inForce == 0 {
		return logapi.RetentionStatus{}
	}
	status := logapi.RetentionStatus{Seconds: inForce.Seconds(), Differing: map[cluster.Process]float64{}}
	compare := func(process cluster.Process, setting time.Duration) {
		leftToCluster := !c.Settings.StatesRetention() && setting == c.Settings.IDRetention
		if setting != 0 && !leftToCluster && engine.Retention(setting) != inForce {
			status.Differing[process] = setting.Seconds()
		}
	}
	compare(r.server.self, c.Settings.IDRetention)
	r.retentions.mu.Lock()
	defer r.retentions.mu.Unlock()
	for _, process := range polled(c) {
		compare(process, r.retentions.settings[process])
	}
	return status
}
