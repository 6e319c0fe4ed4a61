package admincmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/reshape"
)

func FinishUpgradeCommand() *cobra.Command {
	var target cli.TargetFlags
	var consent cli.ConsentFlags
	var ignored []string
	cmd := &cobra.Command{
		Use:   "finish-upgrade",
		Short: "Raise the active format, once every process runs the new release",
		Long: `Raise the cluster's active format to the newest that its processes speak. It
refuses unless every process answers and speaks that format. Until then the cluster
writes only the old format, and a process can go back to the old release, though a
store only on an empty folder. Afterwards none can, and the new release's
features are switched on.`,
		Example: `  holdout finish-upgrade --cluster kestrel/cluster.toml
  holdout finish-upgrade --ignore sea`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := target.CurrentClient(cmd.Context())
			if err != nil {
				return err
			}
			software := admin.CollectPatiently(cmd.Context(), client).Software
			next, err := software.Next(ignored)
			if err != nil {
				return fmt.Errorf("nothing was changed: %w", err)
			}
			if next > software.Format {
				warning := fmt.Sprintf("This raises the active format from %d to %d, for good. No release that lacks format %[2]d can run in this cluster again, or read its new backups.", software.Format, next)
				if err := consent.Confirm(cmd, warning, "yes"); err != nil {
					return err
				}
				if err := reshape.RaiseFormat(cmd.Context(), client, next, ignored); err != nil {
					return err
				}
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Format %d is active, the newest that the cluster's processes speak.\n", next)
			return err
		},
	}
	target.Register(cmd)
	consent.Register(cmd)
	cmd.Flags().StringSliceVar(&ignored, "ignore", nil, "regions, places or processes that are known to be down; each needs the new release before it can return")
	return cmd
}
