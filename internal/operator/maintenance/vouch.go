package maintenance

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/voting/quorum"
)

// Doubt is the starts of some logs and witnesses, as an operator is asked to vouch for them.
type Doubt []suspect

type suspect struct {
	process cluster.Process
	start   uint64
	holds   logpos.Position
	founds  bool // it has begun an era, in which nothing has been written yet
}

// FindDoubt looks at the logs and witnesses of some places. It refuses unless an
// operator's word is what the cluster is waiting for.
func FindDoubt(ctx context.Context, client *adminrpc.Client, places []string) (Doubt, error) {
	var doubt Doubt
	c, doubted := client.Cluster, doubtedBy(ctx, client)
	for _, place := range places {
		host := c.HostOf(place)
		if host == 0 {
			return nil, fmt.Errorf("there is no place %q; the places are %v", place, c.Places())
		}
		if !doubted.Has(host) {
			return nil, fmt.Errorf("nothing waits for your word on %s. The cluster says: %s", place, admin.CollectPatiently(ctx, client).Headline())
		}
		s, err := lookAt(ctx, client, c.VoterAt(host))
		if err != nil {
			return nil, err
		}
		doubt = append(doubt, s)
	}
	return doubt, nil
}

// doubtedBy is the suspects that keep some site from being elected.
func doubtedBy(ctx context.Context, client *adminrpc.Client) (doubted quorum.HostSet) {
	for _, status := range askAll[logapi.Status](ctx, client, client.Cluster.Logs()) {
		doubted |= status.Voting.Doubted
	}
	return doubted
}

func lookAt(ctx context.Context, client *adminrpc.Client, p cluster.Process) (suspect, error) {
	if p.Role() == cluster.RoleLog {
		var status logapi.Status
		err := admin.AskPatiently(ctx, client, p, &status)
		v := status.Voting
		return suspect{p, v.Start, v.Last, v.Voters.Has(v.Self.Host()) && v.Term.Era() > v.Last.Term.Era()}, err
	}
	var status witnessapi.Status
	err := admin.AskPatiently(ctx, client, p, &status)
	return suspect{p, status.Voting.Start, status.Voting.Marker, false}, err
}

// Warning says what the operator's word stands for.
func (d Doubt) Warning() string {
	var text strings.Builder
	outcome := "nothing is lost"
	for _, s := range d {
		fmt.Fprintf(&text, "%s has restarted, on a disk that reaches position %v.\n", s.process, s.holds)
		if s.founds {
			outcome = "this loses no more than that"
			text.WriteString("It has begun a forced recovery there. ALL THAT THE OLD VOTERS ACKNOWLEDGED LATER IS GIVEN UP,\neven if that was after `holdout recover` ran.\n")
		}
	}
	text.WriteString(`Nothing on a disk shows that it is the newest, and the hosts that could tell are away.

Vouch only if each of these runs on the very disk that it ran on last: not restored from a
snapshot or a copy, and not on a drive that loses synced writes when the power fails.
If that is so, ` + outcome + `. If not, ACKNOWLEDGED WRITES CAN BE LOST, and an absent
site may lead beside this one. Bringing back the absent hosts needs no such word.`)
	return text.String()
}

// Vouch gives the operator's word, and returns the status once writes have resumed.
func (d Doubt) Vouch(ctx context.Context, client *adminrpc.Client) (admin.Status, error) {
	for _, s := range d {
		op := witnessapi.Vouch
		if s.process.Role() == cluster.RoleLog {
			op = logapi.Vouch
		}
		if _, err := op.Call(ctx, client, s.process, s.start); err != nil {
			return admin.Status{}, err
		}
	}
	return awaitWrites(ctx, client, timeout)
}

func awaitWrites(ctx context.Context, client *adminrpc.Client, limit time.Duration) (status admin.Status, err error) {
	err = keepTrying(ctx, limit, func(ctx context.Context) error {
		if status = admin.CollectPatiently(ctx, client); !status.Writable {
			return errors.New("that is done, but writes are still refused: " + status.Reason)
		}
		return nil
	})
	return status, err
}
