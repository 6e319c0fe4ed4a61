package labcmd

import (
	"errors"
	"math"

	"github.com/spf13/cobra"

	"holdout/internal/cluster/demodir"
	"holdout/internal/lab/demo"
)

func FaultCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fault",
		Short: "Break or mend a running demo",
		Long: `Break or mend a running demo. The command returns once the fault is in force.

A place is a site (ash chi dal sjc sea) or an entry point (nyc den lax). A process
is SITE/log, SITE/store-0, SITE/store-1, ..., ENTRY/gateway, ENTRY/gateway-1, ...
or ENTRY/witness.

The name of a region, such as east in a demo with --regions, stands for all of its
places. To isolate a region leaves the links within it as they are.`,
		Example: `  holdout fault kill chi
  holdout fault cut ash dal --one-way
  holdout fault throttle chi sea 0.5
  holdout fault clock chi --step=-500ms
  holdout fault heal`,
	}
	dir := cmd.PersistentFlags().String("dir", demodir.Default, "the demo's folder")
	for _, verb := range demo.Verbs() {
		cmd.AddCommand(verbCommand(verb, dir))
	}
	return cmd
}

func verbCommand(verb demo.Verb, dir *string) *cobra.Command {
	fault := demo.Fault{Verb: verb.Name}
	var rate float64
	cmd := &cobra.Command{
		Use:   verb.Name + " " + verb.Operands,
		Short: verb.Effect,
		RunE: func(cmd *cobra.Command, args []string) error {
			fault.Args = args
			if cmd.Flags().Changed("rate") {
				if math.IsNaN(rate) || math.IsInf(rate, 0) {
					return errors.New("--rate must be a number, such as 1.01")
				}
				fault.Rate = &rate
			}
			return demo.InjectInto(cmd.Context(), *dir, fault)
		},
	}
	switch verb.Name {
	case "cut":
		// This makes a fault in which one place still hears the other. It is off because most real cuts stop both directions. Turn it on to
		// imitate a wrong firewall rule. See journal/link-simulator.md.
		cmd.Flags().BoolVar(&fault.OneWay, "one-way", false, "stop only what A sends to B")
	case "clock":
		cmd.Flags().DurationVar(&fault.Step, "step", 0, "move the clocks by this much, such as -500ms; steps add up")
		cmd.Flags().Float64Var(&rate, "rate", 0, "run the clocks at this multiple of true speed, such as 1.01")
	}
	return cmd
}
