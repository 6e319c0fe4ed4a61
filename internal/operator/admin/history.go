package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
)

const historyPath = "/history"

// HandleHistory has a log's admin address give all its milestones.
func HandleHistory(mux *http.ServeMux, history func() []logapi.Milestone) {
	mux.HandleFunc("GET "+historyPath, func(w http.ResponseWriter, _ *http.Request) { adminrpc.WriteJSON(w, history()) })
}

// History lists all the milestones that the logs in reach have kept, oldest first.
func History(ctx context.Context, client *adminrpc.Client) []logapi.Milestone {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	histories := adminrpc.FromAll(client.Cluster.Logs(), func(log cluster.Process) (history []logapi.Milestone, err error) {
		err = client.Get(ctx, log, historyPath, &history)
		return history, err
	})
	return shown(merge(slices.Collect(maps.Values(histories))))
}

// history is no longer than the longest that one log gave: what lies before that may have gaps.
func (a answers) history() []logapi.Milestone {
	var histories [][]logapi.Milestone
	longest := 0
	for _, log := range a.logs {
		histories, longest = append(histories, log.History), max(longest, len(log.History))
	}
	merged := shown(merge(histories))
	return merged[max(0, len(merged)-longest):]
}

// merge keeps the earliest record of each milestone: a site that caught up later saw it late.
func merge(histories [][]logapi.Milestone) []logapi.Milestone {
	all := append([]logapi.Milestone{}, slices.Concat(histories...)...)
	slices.SortFunc(all, func(a, b logapi.Milestone) int {
		return cmp.Or(cmp.Compare(a.At.Term, b.At.Term), cmp.Compare(a.At.Index, b.At.Index), a.Time.Compare(b.Time))
	})
	return slices.CompactFunc(all, func(a, b logapi.Milestone) bool { return a.At == b.At })
}

// shown gives milestones the terms that Status has, which keeps their order.
func shown(milestones []logapi.Milestone) []logapi.Milestone {
	for i, m := range milestones {
		milestones[i].At.Term = logpos.Term(m.At.Term.Shown())
	}
	return milestones
}

// CollectWithHistory is Collect, with the whole history.
func CollectWithHistory(ctx context.Context, client *adminrpc.Client) Status {
	whole := make(chan []logapi.Milestone, 1)
	go func() { whole <- History(ctx, client) }()
	status := Collect(ctx, client)
	status.History = merge([][]logapi.Milestone{status.History, <-whole})
	return status
}
