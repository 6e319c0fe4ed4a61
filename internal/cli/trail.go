package cli

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"holdout/internal/trail/action"
)

// unrecordedFlags say who the operator is, and which cluster is meant. A slip may put a secret into one of them.
var unrecordedFlags = []string{"user", "secret-file", "keys", "identity", "cluster", "dir"}

// RecordInTrail makes each run of a command an action of the trail, except for the commands that are named, as in "layout follow".
// A command that contacts no process leaves no entry anyway.
func RecordInTrail(parent *cobra.Command, except ...string) {
	for _, cmd := range parent.Commands() {
		RecordInTrail(cmd, except...)
		_, name, _ := strings.Cut(cmd.CommandPath(), " ")
		run := cmd.RunE
		if run == nil || slices.Contains(except, name) {
			continue
		}
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			return action.Run(cmd.Context(), name, argumentsOf(cmd, args), func(ctx context.Context) error {
				cmd.SetContext(ctx)
				return run(cmd, args)
			})
		}
	}
}

func argumentsOf(cmd *cobra.Command, args []string) string {
	words := slices.Clone(args)
	cmd.Flags().Visit(func(f *pflag.Flag) {
		switch {
		case slices.Contains(unrecordedFlags, f.Name):
		case f.Value.String() == f.NoOptDefVal:
			words = append(words, "--"+f.Name)
		default:
			words = append(words, "--"+f.Name+"="+f.Value.String())
		}
	})
	for i, word := range words {
		if word == "" || strings.ContainsAny(word, ` "`) {
			words[i] = strconv.Quote(word)
		}
	}
	return strings.Join(words, " ")
}
