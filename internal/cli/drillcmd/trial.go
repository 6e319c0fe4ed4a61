package drillcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cli/labcmd"
	"holdout/internal/lab/drill"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/net/adminrpc"
)

func trialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trial",
		Short: "Load a real cluster from several machines, and check every promise",
		Long: `A trial is the benchmark's load and the drills' checks, against a cluster of your
own. Each machine records a share of the load. You make the faults, and note when.
Then the recordings are judged together. See docs/trials.md.`,
	}
	cmd.AddCommand(recordCommand(), judgeCommand())
	return cmd
}

type recordFlags struct {
	options   load.Options
	target    cli.TargetFlags
	addresses []string
	share     string
	quiet     bool
}

func recordCommand() *cobra.Command {
	f := recordFlags{options: drill.DefaultLoad()}
	f.options.Course = true
	cmd := &cobra.Command{
		Use:   "record NAME FILE",
		Short: "Offer one share of a trial's load, and write what it saw to a file",
		Long: `Run this on each machine, with the same NAME, which must be new to the cluster,
and the same load: rates and accounts are those of all shares together. The load
starts when every share has opened its accounts.`,
		Example: `  holdout-lab trial record monday 1.json --share 1/3 --from nyc --cluster cluster.toml --writes 150000 --reads 600000`,
		Args:    cobra.ExactArgs(2),
		RunE:    f.run,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.share, "share", "1/1", "which share this is, of how many")
	flags.StringSliceVar(&f.options.From, "from", nil, "the `ENTRY` at which this share offers its load (default: all)")
	f.target.Register(cmd)
	flags.StringSliceVar(&f.addresses, "gateway", nil, "`[NAME=]HOST:PORT` of a gateway, where the sites cannot be asked; those of one entry point share its NAME")
	// This keeps lines of progress out of logs. It is off because a long job would seem to hang. Turn it on in scheduled jobs. See
	// journal/checker.md.
	flags.BoolVar(&f.quiet, "quiet", false, "show no progress")
	labcmd.AddLoadFlags(cmd, &f.options)
	cmd.MarkFlagsMutuallyExclusive("dir", "cluster", "gateway")
	return cmd
}

func (f *recordFlags) run(cmd *cobra.Command, args []string) (err error) {
	share := oracle.Share{Trial: args[0]}
	if _, err := fmt.Sscanf(f.share, "%d/%d", &share.Number, &share.Of); err != nil {
		return fmt.Errorf("--share is %q; give it as in 2/3", f.share)
	}
	var client *adminrpc.Client
	clusterFile := ""
	if f.options.Gateways = load.NamedGateways(f.addresses); len(f.addresses) == 0 {
		if client, err = f.target.Client(); err != nil {
			return err
		}
		f.options.Gateways, clusterFile = load.GatewaysOf(client.Cluster), f.target.File()
	}
	if err := labcmd.GiveAccess(&f.target.Login, clusterFile, f.options.Gateways); err != nil {
		return err
	}
	if !f.quiet {
		f.options.Hooks.Progress = func(p load.Progress) { fmt.Fprintln(cmd.ErrOrStderr(), time.Now().Format(time.TimeOnly), p) }
	}
	// The file is tried now, so that no run is made in vain. What it holds stays until there is a new recording.
	file, err := os.OpenFile(args[1], os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	file.Close()
	recording, err := drill.Record(cmd.Context(), f.options, share, client)
	if err != nil {
		return err
	}
	text, err := json.Marshal(recording)
	if err != nil {
		return err
	}
	return os.WriteFile(args[1], text, 0o666)
}

func judgeCommand() *cobra.Command {
	var f drillFlags
	var marksFile string
	cmd := &cobra.Command{
		Use:   "judge FILE...",
		Short: "Give one report and one verdict on all the shares of a trial",
		Long: `Merge the recordings of all shares, and judge them against the five promises.

Each line of the marks is a time, as from ` + "`date +%s.%N`" + `, what the cluster must do
from then until the next mark (serve, refuse or excused), and what happened.`,
		Example: `  holdout-lab trial judge 1.json 2.json 3.json --marks marks.txt`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			result, err := drill.JudgeFiles(files, marksFile)
			if err != nil {
				return err
			}
			if !f.asJSON {
				fmt.Fprintf(cmd.OutOrStdout(), "%s%s\n%s", result, result.Course(), result.Load)
			}
			results := []*drill.Result{result}
			return errors.Join(f.publish(cmd, results), failures(results))
		},
	}
	cmd.Flags().StringVar(&marksFile, "marks", "", "a file that says which faults were made, and when")
	cmd.Flags().StringVar(&f.page, "page", "drill.html", "where to write the page")
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/checker.md.
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print the result as JSON")
	return cmd
}
