package labcmd

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/load"
	"holdout/internal/lab/topology"
	"holdout/internal/operator/admin"
)

func BenchCommand() *cobra.Command {
	options := load.DefaultOptions()
	options.Course = true
	var target cli.TargetFlags
	var addresses []string
	var asJSON, quiet bool
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Move money at a set rate, time it, and check every answer",
		Long: `Offer transfers, holds and reads at a set rate from every entry point, and report
the latencies, counted from when each request was first due. Every answer is checked, and
every balance is audited afterwards: a wrong one fails the run.

The clients are ordinary ones: pools of connections with one request at a time on
each, which time out and send again. The report says when the p99 left the floor,
and how long it took to come back.

The run's accounts stay in the cluster for good. Nothing else may use them meanwhile, so
give runs that overlap a --prefix each. An interrupt ends the load early, and still audits.`,
		Example: `  holdout bench
  holdout bench --accounts 40000000 --writes 150000 --reads 600000 --duration 5m --pipeline
  holdout bench --timeout 100ms --backoff 0 --retry anywhere --give-up 4s
  holdout bench --cluster kestrel/cluster.toml --user payments
  holdout bench --gateway nyc=10.0.0.1:6379 --gateway den=10.0.1.1:6379 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer runtime.KeepAlive(cli.Ballast(128 << 20))
			if !quiet {
				options.Hooks.Progress = func(p load.Progress) { fmt.Fprintln(cmd.ErrOrStderr(), p) }
			}
			var report *load.Report
			var err error
			if len(addresses) > 0 {
				options.Gateways = load.NamedGateways(addresses)
				if err := GiveAccess(&target.Login, target.ClusterFile, options.Gateways); err != nil {
					return err
				}
				report, err = load.Run(cmd.Context(), options)
			} else {
				report, err = benchCluster(cmd.Context(), &target, options)
			}
			if report == nil {
				return err
			}
			return errors.Join(err, printReport(cmd, report, asJSON))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	target.RegisterCluster(cmd)
	flags.StringSliceVar(&addresses, "gateway", nil, "`[NAME=]HOST:PORT` of a gateway, instead of the cluster's own; those of one entry point share its NAME")
	target.Login.Register(cmd)
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/load-generator.md.
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	// This keeps lines of progress out of logs. It is off because a long job would seem to hang. Turn it on in scheduled jobs. See
	// journal/load-generator.md.
	flags.BoolVar(&quiet, "quiet", false, "show no progress")
	AddLoadFlags(cmd, &options)
	cmd.Flags().Float64Var(&options.LongHolds, "long-holds", 0, "share of captured or released holds that first stay open for up to --longest-wait")
	cmd.Flags().Float64Var(&options.Refunds, "refunds", 0, "share of transfers that are refunded, after up to --longest-wait")
	cmd.Flags().DurationVar(&options.LongestWait, "longest-wait", 0, "the longest that a long hold stays open, or that a refund waits; both need it")
	cmd.MarkFlagsMutuallyExclusive("dir", "gateway")
	return cmd
}

// AddLoadFlags gives a command the flags that describe a load.
func AddLoadFlags(cmd *cobra.Command, o *load.Options) {
	flags := cmd.Flags()
	flags.Float64Var(&o.WriteRate, "writes", o.WriteRate, "writes a second, in all")
	flags.Float64Var(&o.ReadRate, "reads", o.ReadRate, "reads a second, in all")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "how long to measure")
	flags.DurationVar(&o.Warmup, "warmup", o.Warmup, "how long to run before measuring")
	flags.IntVar(&o.Accounts, "accounts", o.Accounts, "number of accounts; those that do not exist are opened")
	flags.BoolVar(&o.Limits, "limits", o.Limits, "open the accounts with daily and monthly limits and a ceiling, which the load does not reach")
	flags.StringVar(&o.Prefix, "prefix", o.Prefix, "start of the accounts' names")
	flags.BoolVar(&o.Refs, "refs", o.Refs, "give each payment a REF of 32 bytes, and so send each transfer as a POST")
	flags.Float64Var(&o.Holds, "holds", o.Holds, "share of payments made by a hold and its capture, release or expiry")
	flags.Float64Var(&o.WideReads, "wide-reads", o.WideReads, "share of reads that span several accounts")
	flags.Float64Var(&o.Keys, "plain-keys", o.Keys, "share of writes and of reads that are a SET or GET of a plain key")
	flags.Float64Var(&o.Repeats, "repeats", o.Repeats, "share of payments that repeat an id that is 10 s to 10 minutes old")
	flags.IntVar(&o.Merchants, "merchants", o.Merchants, "number of hot merchants")
	flags.Float64Var(&o.MerchantShare, "merchant-share", o.MerchantShare, "share of payments to hot merchants; 0 makes traffic even")
	flags.DurationVar(&o.MerchantLife, "merchant-life", o.MerchantLife, "how long a merchant stays hot")
	flags.Float64Var(&o.HotPayer, "hot-payer", o.HotPayer, "share of payments on one payer, which stays near zero")
	flags.Float64Var(&o.HotPayee, "hot-payee", o.HotPayee, "share of payments to one payee")
	flags.DurationVar(&o.Burst.For, "burst-for", 0, "length of a burst")
	flags.DurationVar(&o.Burst.At, "burst-at", 0, "when the burst starts, after the warm-up")
	flags.Float64Var(&o.Burst.Factor, "burst-factor", 2, "what the burst multiplies the rates by")
	flags.DurationVar(&o.Day, "day", o.Day, "period with which the load moves round the entry points; 0 keeps it even")
	flags.StringVar(&o.Shift.To, "shift-to", "", "an `ENTRY` to which the whole load moves")
	flags.DurationVar(&o.Shift.At, "shift-at", 0, "when it moves there, after the warm-up")
	addClientFlags(cmd, &o.Clients)
	flags.DurationVar(&o.Patience, "patience", o.Patience, "how long to wait for a cluster that does not serve")
}

func addClientFlags(cmd *cobra.Command, c *load.Clients) {
	flags := cmd.Flags()
	flags.IntVar(&c.Connections, "connections", c.Connections, "connections in all (default: as the rate needs), but no more than the process may open")
	flags.DurationVar(&c.Timeout, "timeout", c.Timeout, "how long a client waits before it closes the connection and sends again")
	flags.DurationVar(&c.Backoff, "backoff", c.Backoff, "pause before the first retry, which doubles five times; 0 retries at once")
	flags.StringVar((*string)(&c.Retry), "retry", string(c.Retry), "where a retry goes: to the same gateway, to any of its entry point, or anywhere (`same|entry|anywhere`)")
	flags.DurationVar(&c.GiveUp, "give-up", c.GiveUp, "drop a request that is this late, unless it may have taken effect (default: never)")
	// Mixing exercises reads that queue behind a write of their connection; its cost was not measured. It is off so that
	// a read's latency is its own. Turn it on to imitate clients that share connections. See journal/load-generator.md.
	flags.BoolVar(&c.Mixed, "mixed", c.Mixed, "send reads and writes on the same connections")
	// Pipelines spare a gateway most of the 31 µs that a single request costs, so that one machine can carry the peak. It is
	// off because they hide timeouts and retry storms. Turn it on to measure the cluster behind the gateways. See journal/load-generator.md.
	flags.BoolVar(&c.Pipeline, "pipeline", c.Pipeline, "use a few deep pipelines without a timeout, instead of pools")
	// This imitates clients that keep a shared connection after a timeout, which is the hardest overload for a gateway. It is off
	// because it applies only to --pipeline, and adds retries to the load. Turn it on to test recovery from overload. See
	// journal/bug-overload-never-ends.md.
	flags.BoolVar(&c.Multiplex, "multiplex", c.Multiplex, "with --pipeline: send a request again after --timeout, and keep its connection")
}

// benchCluster loads every gateway of the layout. Only a demo knows the round trips, and so the floor.
func benchCluster(ctx context.Context, target *cli.TargetFlags, options load.Options) (*load.Report, error) {
	var roundTrip func(from, to string) time.Duration
	if target.ClusterFile == "" {
		manifest, err := demo.ReadManifest(target.DemoDir)
		if err != nil {
			return nil, err
		}
		if roundTrip = topology.RoundTrip; manifest.NoDelay {
			roundTrip = func(_, _ string) time.Duration { return 0 }
		}
	}
	client, err := target.Client()
	if err != nil {
		return nil, err
	}
	options.Gateways = load.GatewaysOf(client.Cluster)
	if err := GiveAccess(&target.Login, target.File(), options.Gateways); err != nil {
		return nil, err
	}
	before := admin.Collect(ctx, client)
	report, err := load.Run(ctx, options)
	if report == nil {
		return nil, err
	}
	after := admin.Collect(context.WithoutCancel(ctx), client)
	if roundTrip != nil {
		report.SetFloor(load.FloorOf(after.Voters, after.Panel, options.Entries(), roundTrip))
	}
	report.Leader = after.Leader
	report.VotingSetChanges = after.VotingSetChanges - min(before.VotingSetChanges, after.VotingSetChanges)
	return report, err
}

func printReport(cmd *cobra.Command, report *load.Report, asJSON bool) error {
	if asJSON {
		return cli.PrintJSON(cmd.OutOrStdout(), report)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), report)
	return err
}

// GiveAccess has a load use TLS and log in at the gateways, if the cluster has keys.
func GiveAccess(f *cli.LoginFlags, clusterFile string, gateways []load.Gateway) error {
	trust, login, err := f.Credentials(clusterFile)
	if err != nil || trust == nil {
		return err
	}
	folder, _ := f.Find(clusterFile)
	for i := range gateways {
		gateways[i].Access = &load.Access{Keys: folder, Login: login}
	}
	return nil
}
