package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/storage/backupfile"
	"holdout/internal/store"
)

func restoreCommand() *cobra.Command {
	var flags processFlags
	var from string
	cmd := &cobra.Command{
		Use:   "restore STORE --from FOLDER --cluster FILE --dir DIR",
		Short: "Fill a store of a new cluster from a backup",
		Long: `Fill a store of a new cluster from a backup. The cluster may have any sites and
stores, but its file must name the backup before any log is formatted. Restore every
store of at least one site, then format and serve as for any new cluster. Stores that
were left empty copy from the others.

No hold expires in the new cluster until you run holdout resume-expiry.`,
		Example: `  holdout init second --restore monday --site ash=10.0.1.1 --site chi=10.0.2.1 --entry nyc=10.0.6.1
  holdout restore ash/store-0 --from monday --cluster second/cluster.toml --dir /var/lib/holdout/store-0
  holdout demo --dir rehearsal --restore monday`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := flags.process(args[0])
			if err != nil {
				return err
			}
			b, err := backupfile.Open(from)
			if err != nil {
				return err
			}
			if err := store.Restore(cmd.Context(), p, b); err != nil {
				return errors.Join(err, fmt.Errorf("nothing was restored into %s", p.Dir))
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is restored from backup %s.\n", p.Self, b.ID)
			if b.At.IDRetention == 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "A backup of format %d does not record id_retention. The cluster file has %v: raise that if the old cluster had more.\n",
					b.Format, p.Layout.Current().Settings.IDRetention)
			}
			warnOfLack(cmd.OutOrStdout(), b)
			explainExpiry(cmd.OutOrStdout(), p.Layout.Current().Format)
			return err
		},
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&from, "from", "", "the backup's folder")
	cmd.MarkFlagRequired("from")
	return cmd
}
