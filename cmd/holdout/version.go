package main

import (
	"fmt"
	"runtime/debug"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"holdout/internal/format"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this binary's version, and the formats that it reads and writes",
		Long: `Print this binary's version, and the formats that it reads and writes. Two
binaries that list the same formats can replace each other by a rolling restart.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			if build, ok := debug.ReadBuildInfo(); ok {
				fmt.Fprintf(table, "holdout %s, built with %s\n\n", build.Main.Version, build.GoVersion)
			}
			for _, f := range format.All() {
				fmt.Fprintf(table, "%s format\t%d\t%s\n", f.Name, f.Version, f.Covers)
			}
			return table.Flush()
		},
	}
}
