package lognode

import (
	"context"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lognode/elections"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/wire"
)

const (
	historyFile = "history"
	// shownMilestones is how many of them come with a Status.
	shownMilestones = 12

	recallEvery = time.Second
	// recalledAtOnce keeps an answer too small to hold up heartbeats on a thin link.
	recalledAtOnce = 16
)

// runHistory tells the other logs of each milestone at once, since the site that
// saw it may be about to die. It asks them in turn for any that it has missed.
func (s *Server) runHistory(ctx context.Context) error {
	ticker := sched.NewTicker(recallEvery)
	defer ticker.Stop()
	for turn := 0; ; {
		select {
		case m := <-s.events.untold:
			for _, log := range s.otherLogs() {
				send(s.net, log, transport.Control, &wire.Milestones{List: []wire.Milestone{m}})
			}
		case <-ticker.C:
			if logs := s.otherLogs(); len(logs) > 0 {
				turn++
				send(s.net, logs[turn%len(logs)], transport.Control, &wire.Recall{Known: s.events.history.Known()})
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// saveHistory runs apart from runHistory, so that a leader whose disk has stalled can still say so.
func (s *Server) saveHistory(ctx context.Context) error {
	failing := false
	save := func() error {
		err := s.events.history.Save()
		if err != nil && !failing {
			s.logger.Warn("cannot save the history; the other sites keep it too", "error", err)
		}
		failing = err != nil
		return nil
	}
	defer save()
	return every(ctx, recallEvery, save)
}

func (s *Server) otherLogs() []cluster.Process {
	return slices.DeleteFunc(s.layout.Current().Logs(), func(log cluster.Process) bool { return log == s.self })
}

func (s *Server) onRecall(from cluster.Process, m *wire.Recall) {
	if lacking := s.events.history.Beyond(m.Known, recalledAtOnce); len(lacking) > 0 {
		send(s.net, from, transport.Control, &wire.Milestones{List: lacking})
	}
}

// History lists all the milestones that this log knows, oldest first.
func (s *Server) History() []logapi.Milestone { return s.milestones(elections.Kept) }

func (s *Server) milestones(n int) []logapi.Milestone {
	list := []logapi.Milestone{}
	for _, m := range s.events.history.Latest(n) {
		list = append(list, logapi.Milestone{Event: logapi.Event{Time: time.Unix(0, int64(m.Wall)), Kind: string(m.Kind), Text: m.Text}, At: m.At})
	}
	return list
}
