package drillcmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/lab/drill"
	"holdout/internal/lab/drill/page"
	"holdout/internal/lab/neighbour"
	"holdout/internal/lab/release"
)

type drillFlags struct {
	options  drill.Options
	dir      string
	page     string
	parallel int
	asJSON   bool
	quiet    bool
}

func drillCommand() *cobra.Command {
	f := drillFlags{options: drill.Options{Load: drill.DefaultLoad()}}
	cmd := &cobra.Command{
		Use:   "drill NAME...",
		Short: "Break a cluster under load, and check every promise",
		Long: `Start a demo cluster, put the benchmark's load on it, break it on a schedule, and
judge what its clients saw against each of the five promises. A broken promise or
a crash fails the drill. Aims, such as the worst wait, are reported beside them.

NAME is all, a drill, or one of its variants, as in afternoon/mixed:

` + drillList(),
		Example: `  holdout-lab drill afternoon/mixed
  holdout-lab drill flap --short --json
  holdout-lab drill all --parallel 3
  holdout-lab drill upgrade --from 1.3.0`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	// The short form takes less time, by an amount that differs with the drill and was not recorded. It is off because it
	// tries less. Turn it on in automated tests. See journal/continuous-integration.md.
	flags.BoolVar(&f.options.Short, "short", false, "run the short form")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "decides the schedule's choices (default: a new one)")
	flags.Float64Var(&f.options.Load.WriteRate, "writes", f.options.Load.WriteRate, "writes a second, in all")
	flags.Float64Var(&f.options.Load.ReadRate, "reads", f.options.Load.ReadRate, "reads a second, in all")
	flags.IntVar(&f.options.Load.Accounts, "accounts", f.options.Load.Accounts, "number of accounts")
	flags.DurationVar(&f.options.Load.Timeout, "timeout", f.options.Load.Timeout, "how long a client waits before it sends again")
	flags.DurationVar(&f.options.Load.Backoff, "backoff", f.options.Load.Backoff, "pause before the first retry; 0 retries at once")
	// As for `holdout bench`: see addClientFlags in labcmd.
	flags.BoolVar(&f.options.Load.Pipeline, "pipeline", false, "use a few deep pipelines without a timeout, instead of pools")
	flags.StringVar(&f.options.From, "from", "", "what the upgrade drill starts from: a binary, or else a release or commit to build from the git checkout here (default: the same as --binary)")
	flags.StringVar(&f.options.Demo.Binary, "binary", "", "the holdout executable that runs the servers (default: the one beside this program)")
	flags.StringVar(&f.page, "page", "drill.html", "where to write the page")
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/drill-runs.md.
	flags.BoolVar(&f.asJSON, "json", false, "print the results as JSON")
	// This keeps lines of progress out of logs. It is off because a long job would seem to hang. Turn it on in scheduled jobs. See
	// journal/drill-runs.md.
	flags.BoolVar(&f.quiet, "quiet", false, "show no progress")
	flags.IntVar(&f.parallel, "parallel", 1, "variants to run side by side, each with 500 ports of its own")
	flags.StringVar(&f.dir, "dir", "", "where to make the clusters' folders (default: the temporary folder)")
	flags.IntVar(&f.options.Demo.BasePort, "base-port", 7500, "the first port to use")
	flags.IntVar(&f.options.Demo.Stores, "stores", 2, "stores a site")
	return cmd
}

// neighbourCommand is for the neighbour drill's own use.
func neighbourCommand() *cobra.Command {
	return &cobra.Command{
		Use:    neighbour.Subcommand + " ATTACK ADDRESS HOST",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return neighbour.Serve(cmd.Context(), args, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

func drillList() string {
	var b strings.Builder
	for _, d := range drill.All() {
		fmt.Fprintf(&b, "  %s: %s\n", d.Name, d.About)
		for _, v := range d.Variants {
			fmt.Fprintf(&b, "    %-24s %s\n", v.Name, v.About)
		}
	}
	return b.String()
}

func (f *drillFlags) run(cmd *cobra.Command, names []string) error {
	var variants []drill.Variant
	for _, name := range names {
		some, err := drill.Select(name)
		if err != nil {
			return err
		}
		variants = append(variants, some...)
	}
	if f.parallel < 1 {
		return errors.New("--parallel must be 1 or more")
	}
	if err := f.findBinaries(); err != nil {
		return err
	}
	if !f.quiet {
		f.options.Log = cmd.ErrOrStderr()
	}
	if from := f.options.From; from != "" {
		scratch, err := os.MkdirTemp(f.dir, "holdout-from-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		if f.options.From, err = release.Find(cmd.Context(), from, scratch); err != nil {
			return err
		}
	}
	results, err := drill.RunAll(cmd.Context(), variants, f.options, f.dir, f.parallel, func(r *drill.Result) {
		if !f.asJSON {
			fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", r)
		}
	})
	if len(results) == 0 {
		return err
	}
	return errors.Join(err, f.publish(cmd, results), failures(results))
}

// findBinaries makes the paths absolute, since the upgrade drill links to the servers' binary from another folder.
func (f *drillFlags) findBinaries() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	servers, err := filepath.Abs(cmp.Or(f.options.Demo.Binary, filepath.Join(filepath.Dir(self), "holdout")))
	if err != nil {
		return err
	}
	if _, err := exec.LookPath(servers); err != nil {
		return fmt.Errorf("a drill needs the holdout binary for its servers (%w); put it beside holdout-lab, as `go build -o . ./cmd/...` does, or give --binary", err)
	}
	f.options.Lab, f.options.Demo.Binary = self, servers
	return nil
}

func (f *drillFlags) publish(cmd *cobra.Command, results []*drill.Result) error {
	if f.asJSON {
		if err := cli.PrintJSON(cmd.OutOrStdout(), results); err != nil {
			return err
		}
	} else if len(results) > 1 {
		for _, r := range results {
			fmt.Fprintln(cmd.OutOrStdout(), r.Headline())
		}
	}
	if !f.asJSON {
		fmt.Fprint(cmd.OutOrStdout(), drill.LossTable(results))
	}
	var html bytes.Buffer
	if err := page.Write(&html, results); err != nil {
		return err
	}
	if err := os.WriteFile(f.page, html.Bytes(), 0o644); err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "The plots and the evidence are in", f.page)
	return nil
}

func failures(results []*drill.Result) error {
	var failed []string
	for _, r := range results {
		if !r.Passed {
			failed = append(failed, r.Name)
		}
	}
	if failed != nil {
		return fmt.Errorf("failed: %s", strings.Join(failed, ", "))
	}
	return nil
}
