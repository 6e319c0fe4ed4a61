package maintenance

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode"
	"holdout/internal/operation"
	"holdout/internal/operator/admin"
	"holdout/internal/voting"
)

// enterEra gives a process the encoded layout of a forced recovery, without waiting
// for a log to. It answers once the process has that on disk, and shuns the old era for good.
const enterEra operation.Operation[[]byte, struct{}] = "enter-era"

// HandleEnterEra lets an operator tell a process of a forced recovery.
func HandleEnterEra(mux *http.ServeMux, live *cluster.Live) {
	enterEra.Handle(mux, func(_ context.Context, encoded []byte) (struct{}, error) {
		own := live.Current()
		next, err := own.WithLayout(encoded)
		switch {
		case err != nil:
		case next.Era.Number < own.Era.Number:
			err = fmt.Errorf("it is in era %d, which was ordered later", own.Era.Number)
		case next.Era.Number > own.Era.Number:
			err = live.Adopt(next)
		}
		return struct{}{}, err
	})
}

// A Recovery is a forced recovery that has been looked into, and has changed nothing yet.
type Recovery struct {
	*survivors
	client  *operation.Client
	founder cluster.Process
	era     voting.Era
	doubted voting.HostSet
}

// PlanRecovery asks all that is left, and plans to go on from one site's log: the
// named one, or else the one that is furthest along.
func PlanRecovery(ctx context.Context, client *operation.Client, site string) (*Recovery, error) {
	admin.Leader(ctx, client) // only to wait out an election, so that a passing outage is not taken for the end
	if err := refuseIfLed(ctx, client); err != nil {
		return nil, err
	}
	r := new(Recovery)
	r.survivors, r.client = survey(ctx, client)
	var err error
	if r.founder, err = r.choose(site); err != nil {
		return nil, err
	}
	r.era, r.doubted = r.logs[r.founder].Era, doubtedBy(ctx, r.client)
	for _, log := range r.logs {
		r.era.Changes = max(r.era.Changes, log.Era.Changes)
	}
	return r, nil
}

// Phrase is what the operator must type.
func (r *Recovery) Phrase() string { return "recover from " + r.founder.Place() }

// Force carries the recovery out. Once the founder has taken the order, the cluster
// would finish by itself, so an interrupted call has done all of it or none. Telling
// the others from here reaches those that the founder cannot, and shows who is fenced.
func (r *Recovery) Force(ctx context.Context) (report string, err error) {
	if err := refuseIfLed(ctx, r.client); err != nil {
		return "", err
	}
	latest := r.layout.Era.Number
	for _, w := range r.witnesses {
		latest = max(latest, w.Voting.Term.Era())
	}
	r.era.Number = voting.NumberAfter(latest, time.Now(), r.era.Founder.Host())
	next := r.layout.InEra(r.era)
	if err := next.Validate(); err != nil {
		return "", fmt.Errorf("%w; check this machine's clock", err)
	}
	encoded := next.EncodeLayout()
	if err := r.found(ctx, encoded); err != nil {
		return "", err
	}
	told := operation.FromAll(r.layout.Processes(), func(p cluster.Process) (*cluster.Cluster, error) {
		limit := hiccup // its answer may be cut short, as it opens its server anew
		if r.up[p] == nil {
			limit = 0
		}
		return r.layout, keepTrying(ctx, limit, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
			defer cancel()
			_, err := enterEra.Call(ctx, r.client, p, encoded)
			return err
		})
	})
	report = fmt.Sprintf("Era %d has begun at %s. ", r.era.Number, r.founder.Place()) + r.fence(told, "are")
	var status admin.Status
	if status, err = awaitWrites(ctx, r.client.For(next)); err == nil {
		report += "\n" + status.Headline()
	}
	return report, err
}

// found goes by the founder's layout rather than by its answer, which may be cut short.
func (r *Recovery) found(ctx context.Context, encoded []byte) error {
	order, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	limit := patience
	_, refusal := lognode.Found.Call(order, r.client, r.founder, encoded)
	if refusal != nil {
		limit = hiccup
	}
	err := keepTrying(ctx, limit, func(ctx context.Context) error {
		layout, err := layoutAt(ctx, r.client, r.founder)
		if err == nil && layout.Era.Number != r.era.Number {
			err = fmt.Errorf("%s has not begun the era; see `holdout status`, and run this again if there is still no leader", r.founder)
		} else if err != nil {
			err = fmt.Errorf("%s does not answer, and may finish the recovery when it is started; see `holdout status` then: %w", r.founder, err)
		}
		return err
	})
	if err != nil {
		return errors.Join(refusal, err)
	}
	return nil
}

// lastKnown is the latest of the traces that name a voting set.
func lastKnown(traces []trace) trace {
	return slices.MaxFunc(slices.DeleteFunc(slices.Clone(traces), func(t trace) bool { return t.Voters.Sites == 0 }), byPosition)
}

func byPosition(a, b trace) int {
	switch {
	case a.at.Before(b.at):
		return -1
	case b.at.Before(a.at):
		return 1
	}
	return 0
}
