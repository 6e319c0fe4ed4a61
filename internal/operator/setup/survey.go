package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

const surveyTimeout = 3 * time.Second

// Holder is what one process says of its keys.
type Holder struct {
	Process cluster.Process
	Keys    *certs.Status // nil if it gave no answer
	Trouble string        // why it is not known to have what the office has
}

// Survey is every process's Holder.
type Survey []Holder

// Survey asks every process which keys it is using.
func (o Office) Survey(ctx context.Context, client *adminrpc.Client) Survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	processes := client.Cluster.Processes()
	survey := make(Survey, len(processes))
	var asking sync.WaitGroup
	for i, p := range processes {
		asking.Go(func() {
			survey[i].Process = p
			if err := o.ask(ctx, client, &survey[i]); err != nil {
				survey[i].Trouble = strings.ReplaceAll(err.Error(), "\n", "; ")
			}
		})
	}
	asking.Wait()
	return survey
}

func (o Office) ask(ctx context.Context, client *adminrpc.Client, h *Holder) error {
	if err := client.Get(ctx, h.Process, adminrpc.KeysPath, &h.Keys); err != nil {
		return err
	}
	if h.Keys == nil {
		return errors.New("it runs without keys")
	}
	if h.Keys.Problem != "" {
		return errors.New(h.Keys.Problem)
	}
	files, err := o.lacks(h.Process, h.Keys)
	if len(files) > 0 {
		return fmt.Errorf("it lacks the latest %s", strings.Join(files, ", "))
	}
	if err == nil && h.Keys.OverruledBy != "" {
		return fmt.Errorf("it refuses some users, since %s has shown a newer file of users; any change with `holdout user` makes yours the newest", h.Keys.OverruledBy)
	}
	return err
}

// Err names the processes that are not known to be up to date.
func (s Survey) Err() error {
	var troubles []error
	for _, h := range s {
		if h.Trouble != "" {
			troubles = append(troubles, fmt.Errorf("%s: %s", h.Process, h.Trouble))
		}
	}
	return errors.Join(troubles...)
}

func (s Survey) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "process\texpires\tissuer\ttrusts\tstate")
	for _, h := range s {
		if k := h.Keys; k != nil {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", h.Process, k.Expires.Format(time.DateOnly), k.Issuer, strings.Join(k.Trusts, " "), cmp.Or(h.Trouble, "up to date"))
		} else {
			fmt.Fprintf(table, "%s\t\t\t\t%s\n", h.Process, h.Trouble)
		}
	}
	table.Flush()
	return text.String()
}
