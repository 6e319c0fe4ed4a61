package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"holdout/internal/lab/drill"
	"holdout/internal/lab/drill/page"
)

// demoPorts is how many ports one demo takes.
const demoPorts = 500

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
		Example: `  holdout drill afternoon/mixed
  holdout drill flap --short --json
  holdout drill all --parallel 3`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.BoolVar(&f.options.Short, "short", false, "run the short form")
	flags.Uint64Var(&f.options.Seed, "seed", 0, "decides the schedule's choices (default: a new one)")
	flags.Float64Var(&f.options.Load.WriteRate, "writes", f.options.Load.WriteRate, "writes a second, in all")
	flags.Float64Var(&f.options.Load.ReadRate, "reads", f.options.Load.ReadRate, "reads a second, in all")
	flags.IntVar(&f.options.Load.Accounts, "accounts", f.options.Load.Accounts, "number of accounts")
	flags.StringVar(&f.page, "page", "drill.html", "where to write the page")
	flags.BoolVar(&f.asJSON, "json", false, "print the results as JSON")
	flags.BoolVar(&f.quiet, "quiet", false, "show no progress")
	flags.IntVar(&f.parallel, "parallel", 1, "variants to run side by side, each with 500 ports of its own")
	flags.StringVar(&f.dir, "dir", "", "where to make the clusters' folders (default: the temporary folder)")
	flags.IntVar(&f.options.Demo.BasePort, "base-port", 7500, "the first port to use")
	flags.IntVar(&f.options.Demo.Stores, "stores", 2, "storage processes a site")
	return cmd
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
	if !f.quiet {
		f.options.Log = cmd.ErrOrStderr()
	}
	results, err := f.runAll(cmd.Context(), variants, func(r *drill.Result) {
		if !f.asJSON {
			fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", r)
		}
	})
	if len(results) == 0 {
		return err
	}
	return errors.Join(err, f.publish(cmd, results), failures(results))
}

// runAll returns the results in the variants' order, without those that did not begin.
func (f *drillFlags) runAll(ctx context.Context, variants []drill.Variant, tell func(*drill.Result)) ([]*drill.Result, error) {
	if err := os.MkdirAll(cmp.Or(f.dir, os.TempDir()), 0o755); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(f.dir, "holdout-drill-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(dir) // unless a drill failed, and left its folder
	freePorts := make(chan int, f.parallel)
	for n := range f.parallel {
		freePorts <- f.options.Demo.BasePort + n*demoPorts
	}
	results, errs := make([]*drill.Result, len(variants)), make([]error, len(variants))
	var running sync.WaitGroup
	for n, v := range variants {
		options := f.options
		options.Demo.Dir = filepath.Join(dir, fmt.Sprintf("%d-%s", n+1, strings.ReplaceAll(v.Name, "/", "-")))
		if options.Demo.BasePort = <-freePorts; ctx.Err() != nil {
			errs[n] = errors.New("interrupted")
			break
		}
		running.Go(func() {
			if results[n], errs[n] = drill.Run(ctx, v, options); results[n] != nil {
				tell(results[n])
			}
			freePorts <- options.Demo.BasePort
		})
	}
	running.Wait()
	return slices.DeleteFunc(results, func(r *drill.Result) bool { return r == nil }), errors.Join(errs...)
}

func (f *drillFlags) publish(cmd *cobra.Command, results []*drill.Result) error {
	if f.asJSON {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		if err := encoder.Encode(results); err != nil {
			return err
		}
	} else if len(results) > 1 {
		for _, r := range results {
			fmt.Fprintln(cmd.OutOrStdout(), r.Headline())
		}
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
