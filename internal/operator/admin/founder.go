package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
)

// testimony is what one running process knows of the cluster's past.
type testimony struct {
	of      cluster.Process
	term    logpos.Term
	writes  uint64
	founder bool // it is a log on the disk that was formatted, so that its count of writes covers the cluster's whole life
	met     []cluster.Process
}

// CheckFounder fails if the processes that run show that a log or a witness may have voted before, so that it
// must not be formatted. Those that are silent show nothing: a new cluster has only such.
func CheckFounder(ctx context.Context, client *adminrpc.Client, founder cluster.Process) error {
	processes := client.Cluster.Processes()
	heard, failures := make([]testimony, len(processes)), make([]error, len(processes))
	var asking sync.WaitGroup
	for i, p := range processes {
		asking.Go(func() { heard[i], failures[i] = askOfThePast(ctx, client, p) })
	}
	asking.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	if evidence := evidenceOfVoting(heard, founder); evidence != "" {
		return fmt.Errorf("this cluster is running already: %s. A formatted disk would claim the vote of the one that it replaces, so just serve %s on its empty folder", evidence, founder)
	}
	for _, err := range failures {
		// With keys, what cannot prove its name is of another cluster. Without, a server that wants TLS may be of this one.
		stranger := errors.Is(err, adminrpc.ErrUnidentified) && (client.Access != nil || !errors.Is(err, adminrpc.ErrDenied))
		if err != nil && !stranger && !errors.Is(err, adminrpc.ErrSilent) {
			return fmt.Errorf("a process runs at an address of this cluster, and cannot be asked whether the cluster is new: %w. If it is not new, just serve %s on its empty folder", err, founder)
		}
	}
	return nil
}

func askOfThePast(ctx context.Context, client *adminrpc.Client, p cluster.Process) (testimony, error) {
	var text json.RawMessage
	if err := AskPatiently(ctx, client, p, &text); err != nil {
		return testimony{}, err
	}
	var shared common
	status := BlankStatus(p.Role())
	err := errors.Join(json.Unmarshal(text, status), json.Unmarshal(text, &shared))
	t := testimony{of: p, met: shared.Met}
	switch s := status.(type) {
	case *logapi.Status:
		t.term, t.writes, t.founder = s.Voting.Term, s.Writes, s.Voting.Self == protocol.FirstID(s.Voting.Self.Host())
	case *storeapi.Status:
		t.term, t.writes = s.Applied.Term, s.Writes
	case *witnessapi.Status:
		t.term = s.Voting.Term
	case *gatewayapi.Status:
		t.term = s.LastLed
	}
	return t, err
}

// evidenceOfVoting is empty before the first election. The first founders may hold that before the last is formatted,
// so it is also empty after it, for a process that nobody has met in a cluster that is known to have taken no write.
func evidenceOfVoting(heard []testimony, founder cluster.Process) string {
	elected := slices.IndexFunc(heard, func(t testimony) bool { return t.term > voting.Restored.Term })
	if elected < 0 {
		return ""
	}
	for _, t := range heard {
		if slices.Contains(t.met, founder) {
			return fmt.Sprintf("%s has been in touch with %s", t.of, founder)
		}
		if t.writes > 0 {
			return fmt.Sprintf("%s has clients' writes", t.of)
		}
	}
	if slices.ContainsFunc(heard, func(t testimony) bool { return t.founder }) {
		return ""
	}
	return fmt.Sprintf("%s knows of an election", heard[elected].of)
}
