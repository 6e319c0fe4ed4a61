package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/admin"
)

func statusCommand() *cobra.Command {
	var target targetFlags
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is writable, who votes, and why",
		Long: `Ask every process, and say whether the cluster is writable, who votes, and why.
It answers within two seconds and exits 0, even when nothing is writable.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			status := admin.Collect(cmd.Context(), client)
			if asJSON {
				encoder := json.NewEncoder(cmd.OutOrStdout())
				encoder.SetIndent("", "  ")
				return encoder.Encode(status)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), status)
			return err
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
