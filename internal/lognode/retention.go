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

// retentions is id_retention and posting_retention, as a process reports them: see cluster.RetentionSettings.
type retentions struct{ ids, postings time.Duration }

// retentionPoll collects those from the cluster files of the stores and gateways, during one term.
//
// Forgetting an id or a posting cannot be undone, so one outdated or mistyped file must not shorten the retention. And a gateway
// lets a command wait for a part of its own setting, so the cluster must keep ids for at least that long.
// The longest setting therefore counts, and a retention falls only once every one of them has stated a shorter one.
// A file that omits a setting keeps what is in force.
type retentionPoll struct {
	mu       sync.Mutex
	settings map[cluster.Process]retentions
	result   sequencer.RetentionSettings
	resultOf *cluster.Cluster // nil if result is out of date
}

// hearRetention takes a process's setting.
func (s *Server) hearRetention(from cluster.Process, setting retentions) {
	if r := s.leadership.Load(); r != nil && setting.ids != 0 {
		r.retentions.hear(from, setting)
	}
}

func (p *retentionPoll) hear(from cluster.Process, setting retentions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.settings == nil {
		p.settings = map[cluster.Process]retentions{}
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
		all := sequencer.RetentionSettings{LongestForPostings: c.Settings.PostingRetention, Complete: true, CompleteForPostings: c.Settings.PostingRetention > 0}
		for _, process := range polled(c) {
			setting := p.settings[process]
			ids, stated := cluster.ReportedRetention(setting.ids)
			all.Longest, all.Complete = max(all.Longest, ids), all.Complete && stated
			all.LongestForPostings, all.CompleteForPostings = max(all.LongestForPostings, setting.postings), all.CompleteForPostings && setting.postings > 0
		}
		p.result, p.resultOf = all, c
	}
	return p.result
}

// describeRetentions tells what is in force, and which processes have other settings.
func (r *leadership) describeRetentions(status *logapi.Status, c *cluster.Cluster, inForce retentions) {
	if inForce.ids == 0 {
		return
	}
	status.IDRetention = logapi.RetentionStatus{Seconds: inForce.ids.Seconds(), Differing: map[cluster.Process]float64{}}
	status.PostingRetention = logapi.RetentionStatus{Seconds: inForce.postings.Seconds(), Differing: map[cluster.Process]float64{}}
	compare := func(process cluster.Process, setting retentions) {
		if setting.ids == 0 {
			return
		}
		ids, _ := cluster.ReportedRetention(setting.ids)
		leftToCluster := !c.Settings.StatesRetention() && ids == c.Settings.IDRetention
		if !leftToCluster && engine.Retention(ids) != inForce.ids {
			status.IDRetention.Differing[process] = ids.Seconds()
		}
		if postings := engine.Retention(max(setting.postings, inForce.ids)); setting.postings > 0 && postings != inForce.postings {
			status.PostingRetention.Differing[process] = postings.Seconds()
		}
	}
	compare(r.server.self, retentions{c.Settings.IDRetention, c.Settings.PostingRetention})
	r.retentions.mu.Lock()
	defer r.retentions.mu.Unlock()
	for _, process := range polled(c) {
		compare(process, r.retentions.settings[process])
	}
}
