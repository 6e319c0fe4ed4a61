package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// NewRoot is the top command of a binary, whose main prints the errors.
func NewRoot(name string) *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{Use: name, SilenceErrors: true, SilenceUsage: true}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	return root
}

// DemandSubcommand makes a mistyped or missing one an error, and returns parent. Cobra would print the help, and exit 0.
func DemandSubcommand(parent *cobra.Command) *cobra.Command {
	parent.FParseErrWhitelist.UnknownFlags = true // they are meant for the subcommand
	parent.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return fmt.Errorf("there is no %s command %q; see `%s --help`", cmd.Name(), args[0], cmd.CommandPath())
		}
		return errors.Join(cmd.Help(), fmt.Errorf("`%s` needs one of these commands", cmd.CommandPath()))
	}
	return parent
}
