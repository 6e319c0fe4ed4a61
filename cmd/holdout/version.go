package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/format"
)

func versionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print this binary's release, and the formats that it speaks",
		Long: `Print this binary's release, and the formats that it speaks. It can run in any
cluster whose active format, which ` + "`holdout status`" + ` shows, is one of those.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if asJSON {
				return cli.PrintJSON(cmd.OutOrStdout(), format.ThisBuild())
			}
			_, err := fmt.Fprint(cmd.OutOrStdout(), versionText())
			return err
		},
	}
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/upgrades.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func versionText() string {
	formats := fmt.Sprint("format ", format.First)
	if format.Newest > format.First {
		formats = fmt.Sprintf("formats %d to %d", format.First, format.Newest)
	}
	return fmt.Sprintf("holdout %v, %s, %s %s/%s\n", format.ThisBuild(), formats, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
