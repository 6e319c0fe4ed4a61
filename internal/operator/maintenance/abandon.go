package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting/recovery"
)

// AbandonRecovery gives the old voters back the gateways that an interrupted recovery
// had fenced, and lists those. It takes nobody's word for it that this is safe: any
// log that is silent might hold the order, and would set aside all that is written
// from now on whenever it was next started.
//
// Every later recovery is numbered after what is abandoned, so a gateway's word must not use up the numbers.
func AbandonRecovery(ctx context.Context, client *adminrpc.Client) (freed []cluster.Process, err error) {
	s, client := survey(ctx, client)
	for _, p := range slices.Sorted(maps.Keys(s.stuck)) {
		if why := s.stuck[p]; errors.Is(why, adminrpc.ErrDenied) && !errors.Is(why, adminrpc.ErrUnidentified) {
			return nil, fmt.Errorf("%s runs, and may know that the recovery has begun (%w): give its machine the current users, and run this again", p, why)
		}
	}
	veto := logapi.Veto{After: s.layout.Era.Number}
	known := s.latestEraAt(s.layout.Logs()...) // which a false era, abandoned earlier, may have carried close to the end
	for _, p := range s.layout.Processes() {
		switch era := s.hearsay[p].Era; {
		case s.hearsay[p].Ordered > veto.After:
			return nil, fmt.Errorf("the recovery has begun, as the order that %s has seen shows, and cannot be undone; start its site, or recover again from another", p)
		case era <= veto.After:
		case p.Role() != cluster.RoleGateway || s.hearsay[p].Begun:
			return nil, fmt.Errorf("the recovery has begun, as %s shows, and cannot be undone; start its site, or recover again from another", p)
		case !recovery.LeavesNumbers(era, known):
			return nil, errFalseEra(p, era)
		default:
			freed, veto.Through = append(freed, p), max(veto.Through, era)
		}
	}
	for _, host := range append(s.running(cluster.RoleWitness), s.layout.Logs()...) { // they may heed a gateway that has died since
		heard := s.hearsay[host]
		for _, era := range []uint64{heard.Fence, heard.Suspended} {
			if era > max(heard.Abandoned, veto.After) && recovery.LeavesNumbers(era, known) {
				veto.Through = max(veto.Through, era)
			}
		}
	}
	if veto.Through == 0 {
		return nil, errors.New("no gateway that answers waits for a recovery, so nothing was changed; one that has begun cannot be undone")
	}
	// Every log has renounced it before, if one was told so. A site that has died since need not be heard again.
	if !slices.ContainsFunc(s.layout.Logs(), func(log cluster.Process) bool { return s.hearsay[log].Abandoned == veto.Through }) {
		if err := renounce(ctx, client, s.layout.Logs(), veto); err != nil {
			return nil, err
		}
	}
	// A gateway that is away now will return fenced. A host that misses this only stays as wary as it was.
	adminrpc.FromAll(append(s.running(cluster.RoleWitness), s.layout.Logs()...), func(host cluster.Process) (struct{}, error) {
		return struct{}{}, insist(ctx, client, host, voidEras, veto.Through)
	})
	for i, gateway := range freed {
		if err := insist(ctx, client, gateway, leaveEra, retreat{s.hearsay[gateway].Era, s.layout.EncodeLayout()}); err != nil {
			return freed[:i], fmt.Errorf("%w; run this again once it answers", err)
		}
	}
	return freed, nil
}

func renounce(ctx context.Context, client *adminrpc.Client, logs []cluster.Process, veto logapi.Veto) error {
	bound := adminrpc.FromAll(logs, func(log cluster.Process) (struct{}, error) {
		return struct{}{}, insist(ctx, client, log, logapi.Renounce, veto)
	})
	if doubtful := slices.DeleteFunc(logs, func(log cluster.Process) bool { _, ok := bound[log]; return ok }); len(doubtful) > 0 {
		return fmt.Errorf("the gateways stay fenced, since %v may hold the order: start each, on an empty folder if its disk is gone for good, "+
			"and see `holdout status`; or finish with `holdout recover`", doubtful)
	}
	return nil
}
