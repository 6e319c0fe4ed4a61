// Prefill gives a new cluster a large past, by writing its stores' files directly, and checks any part of that past through a gateway.
//
//	holdout init big --site ...
//	prefill plan  -cluster big/cluster.toml -accounts 40000000 -payments 1000000000
//	prefill build -cluster big/cluster.toml ash/store-0=/data/store-0 ash/store-1=/data/store-1
//	... format and serve, as for any new cluster ...
//	prefill check -cluster big/cluster.toml
//
// The plan goes into the cluster file, as its restored_from, so every machine that has the file builds the same past.
// `holdout bench` then uses as many of those accounts as it is told to, and a check can run beside it.
// For a cluster with keys, set HOLDOUT_USER and HOLDOUT_SECRET before a check.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/cluster"
	"holdout/internal/lab/load"
)

func main() {
	debug.SetGCPercent(400) // nearly all that a build allocates is garbage a moment later
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "prefill:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	verbs := map[string]func(context.Context, *flag.FlagSet, *string, []string) error{"plan": plan, "build": build, "check": check}
	if len(args) == 0 || verbs[args[0]] == nil {
		return errors.New("the first argument must be plan, build or check")
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	return verbs[args[0]](ctx, flags, flags.String("cluster", "cluster.toml", "the cluster `file`"), args[1:])
}

func plan(_ context.Context, flags *flag.FlagSet, file *string, args []string) error {
	h := history{End: time.Now().UTC().Truncate(time.Second)}
	flags.Uint64Var(&h.Seed, "seed", 1, "what the ids, amounts and values are made from")
	flags.Int64Var(&h.Accounts, "accounts", 1_000_000, "how many accounts there are")
	flags.Int64Var(&h.Payments, "payments", 10_000_000, "how many payments they have made")
	flags.IntVar(&h.MemoBytes, "memo-bytes", 0, "the length of each payment's memo; with one, it is a POST and not a TRANSFER")
	flags.Int64Var(&h.Keys, "keys", 0, "how many plain keys there are")
	flags.IntVar(&h.ValueBytes, "value-bytes", 1000, "the length of each key's value")
	flags.DurationVar(&h.Span, "span", 30*24*time.Hour, "the time from the first payment until now")
	_ = flags.Parse(args) // it exits on an error
	c, err := cluster.Load(*file)
	if err = errors.Join(err, h.validate()); err != nil {
		return err
	}
	if h.Span >= c.Settings.IDRetention {
		return fmt.Errorf("the span must be shorter than id_retention, which is %v", c.Settings.IDRetention)
	}
	encoded, err := json.Marshal(h)
	if err != nil {
		return err
	}
	c.RestoredFrom = string(encoded)
	text, err := c.Marshal()
	if err != nil {
		return err
	}
	return os.WriteFile(*file, text, 0o600)
}

func readPlan(file string) (h history, c *cluster.Cluster, err error) {
	if c, err = cluster.Load(file); err != nil {
		return h, nil, err
	}
	if json.Unmarshal([]byte(c.RestoredFrom), &h) != nil {
		return h, nil, fmt.Errorf("%s has no plan; run `prefill plan` first", file)
	}
	return h, c, h.validate()
}

func build(ctx context.Context, flags *flag.FlagSet, file *string, args []string) error {
	_ = flags.Parse(args)
	h, layout, err := readPlan(*file)
	if err != nil {
		return err
	}
	folders := map[cluster.Process]string{}
	for _, arg := range flags.Args() {
		name, folder, _ := strings.Cut(arg, "=")
		store := cluster.Process(name)
		if folder == "" || !slices.Contains(layout.Processes(), store) || store.Role() != cluster.RoleStore {
			return fmt.Errorf("%q is not STORE=FOLDER, with a store of this cluster", arg)
		}
		folders[store] = folder
	}
	if len(folders) == 0 {
		return errors.New("name the stores to build, each as STORE=FOLDER")
	}
	return newMaker(h, layout).build(ctx, folders)
}

func check(ctx context.Context, flags *flag.FlagSet, file *string, args []string) error {
	var c checker
	flags.Float64Var(&c.rate, "rate", 50, "questions of each kind a second")
	flags.DurationVar(&c.duration, "duration", 10*time.Second, "how long to ask")
	flags.IntVar(&c.connections, "connections", 32, "how many questions may be under way")
	flags.Int64Var(&c.busyAccounts, "busy-accounts", 0, "how many accounts holdout bench has used or is using; their present balances are not checked")
	_ = flags.Parse(args)
	h, layout, err := readPlan(*file)
	if err != nil {
		return err
	}
	if c.rate <= 0 || c.connections <= 0 {
		return errors.New("the rate and the connections must be above zero")
	}
	c.history, c.gateways = h, load.GatewaysOf(layout)
	if login := (users.Login{Name: os.Getenv("HOLDOUT_USER"), Secret: os.Getenv("HOLDOUT_SECRET")}); login.Name != "" {
		for n := range c.gateways {
			c.gateways[n].Access = &load.Access{Keys: certs.Beside(*file), Login: login}
		}
	}
	if err := c.run(ctx); err != nil {
		return err
	}
	c.report(os.Stdout)
	return nil
}
