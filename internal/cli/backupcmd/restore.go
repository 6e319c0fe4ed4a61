package backupcmd

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/backup"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/store"
)

func RestoreCommand() *cobra.Command {
	var flags cli.ProcessFlags
	var choice backup.Choice
	cmd := &cobra.Command{
		Use:   "restore STORE --from LOCATION --cluster FILE --dir DIR",
		Short: "Fill a store of a new cluster from a backup",
		Long: `Fill a store of a new cluster from a backup. The cluster may have any sites and
stores, but its file must name the backup before any log is formatted. Restore every
store of at least one site, then format and serve as for any new cluster. Stores that
were left empty copy from the others.

From a repository, holdout init --restore chooses the moment and writes it into the cluster
file, so that every store is restored to the same one. An --until here must mean that moment.

No hold expires in the new cluster until you run holdout resume-expiry.`,
		Example: `  holdout init second --restore monday --site ash=10.0.1.1 --site chi=10.0.2.1 --entry nyc=10.0.6.1
  holdout restore ash/store-0 --from monday --cluster second/cluster.toml --dir /var/lib/holdout/store-0

  holdout init third --restore s3://backups/kestrel --identity backup.key --until 2027-01-08T14:30:05Z --site ash=10.0.1.1 --entry nyc=10.0.6.1
  holdout restore ash/store-0 --from s3://backups/kestrel --identity backup.key --cluster third/cluster.toml --dir /var/lib/holdout/store-0

  holdout demo --dir rehearsal --restore monday`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := flags.Process(args[0])
			if err != nil {
				return err
			}
			choice.Default, choice.Progress = p.Layout.Current().RestoredFrom, printProgress(cmd.OutOrStdout())
			source, err := choice.Open(cmd.Context())
			if err != nil {
				return err
			}
			DescribePoint(cmd.OutOrStdout(), source)
			if err := store.Restore(cmd.Context(), p, source); err != nil {
				return errors.Join(err, fmt.Errorf("nothing was restored into %s", p.Dir))
			}
			b := source.About()
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is restored from backup %s.\n", p.Self, b.ID)
			if b.At.IDRetention == 0 {
				fmt.Fprintf(cmd.OutOrStdout(), "A backup of format %d does not record id_retention. The cluster file has %v: raise that if the old cluster had more.\n",
					b.Format, p.Layout.Current().Settings.IDRetention)
			}
			cli.ExplainExpiry(cmd.OutOrStdout(), p.Layout.Current().Format)
			return err
		},
	}
	flags.Register(cmd)
	cmd.Flags().StringVar(&choice.From, "from", "", "the `location` of a backup repository, or a backup's folder")
	cmd.Flags().StringVar(&choice.Until, "until", "", "the `moment` to restore: a time, a posting's cursor or a snapshot's id (default: the one that the cluster file names)")
	cmd.Flags().StringVar(&choice.Identity, "identity", "", IdentityUsage)
	RegisterUnproven(cmd, &choice)
	cmd.MarkFlagRequired("from")
	return cmd
}

func RegisterUnproven(cmd *cobra.Command, choice *backup.Choice) {
	// This restores a repository's snapshot of format 7; there is no gain to measure. It is off because such a snapshot can mix two
	// histories. Turn it on if the cluster's hosts never all went back to old disks. See journal/bug-snapshot-builds-on-a-lost-history.md.
	cmd.Flags().BoolVar(&choice.Unproven, "unproven", false, "accept a repository's snapshot that backup list calls unproven, such as one of format 7")
}

func CheckRestoreFlags(choice backup.Choice) error {
	if choice.From == "" && (choice.Until+choice.Identity != "" || choice.Unproven) {
		return errors.New("--until, --identity and --unproven need --restore")
	}
	return nil
}

// DescribePoint says which moment of a repository has been chosen, and whether the source may lack writes.
func DescribePoint(out io.Writer, source backupfile.Source) {
	switch s := source.(type) {
	case *backupfile.Backup:
		warnOfLack(out, s.MayLackWrites)
	case *backuprepo.Point:
		fmt.Fprintf(out, "Restoring cluster %q as of %v: position %d, after %d writes, up to the cursor %v.\n", s.Cluster, s.Position, s.At.Index, s.At.Writes, s.Position.Cursor)
		if s.Rounded {
			fmt.Fprintf(out, "THAT IS EARLIER THAN THE CURSOR THAT YOU GAVE. Its posting was committed together with later ones, so all of that commit is left out.\n")
		}
		warnOfLack(out, s.MayLackWrites())
	}
}
