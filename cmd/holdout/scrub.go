package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/operator/maintenance"
)

func scrubCommand() *cobra.Command {
	var target targetFlags
	var last, asJSON bool
	cmd := &cobra.Command{
		Use:   "scrub",
		Short: "Compare all copies of all partitions now, and repair those that are wrong",
		Long: `Compare all copies of all partitions now, and have a copy replaced if most others
contradict it. The leader does the same by itself, more slowly. This exits 1 if copies
disagree with no majority: then nothing is repaired, and an operator must decide.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.client()
			if err != nil {
				return err
			}
			status, err := maintenance.Scrub(cmd.Context(), client, !last, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(status)
			} else {
				_, err = fmt.Fprint(cmd.OutOrStdout(), status)
			}
			if status.Disputed > 0 {
				return fmt.Errorf("the copies of %d partitions disagree with no majority; nothing was repaired: see docs/maintenance.md", status.Disputed)
			}
			return err
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&last, "last", false, "start none; show what the leader has found so far")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
