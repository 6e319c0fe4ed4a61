package ledgercmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/operator/backup"
	"holdout/internal/operator/export"
	"holdout/internal/operator/importer"
	"holdout/internal/operator/ledgerclient"
)

func exportLedgerCommand() *cobra.Command {
	var target cli.TargetFlags
	var progress progressFlag
	var rate uint32
	cmd := &cobra.Command{
		Use:   "ledger FILE",
		Short: "Write every account and open hold at one instant to a file, for holdout import",
		Long: `Write every account and open hold, at one position of the log. Like a backup, this reads
the stores and needs an admin, and the cluster goes on serving.
The name must end in .parquet, .csv or .jsonl. The file appears only once it is complete.`,
		Example: "  holdout export ledger ledger.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o := export.Options{File: args[0], Progress: progress.progress(cmd)}
			if o.Format, err = export.FormatOf(o.File); err != nil {
				return err
			}
			stores, err := target.Client()
			if err != nil {
				return err
			}
			o.ClusterID = stores.Cluster.ID
			summary, err := export.Ledger(cmd.Context(), o, stores, backup.Options{BytesPerSecond: int64(rate) << 20, Log: o.Progress})
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s has %d rows of accounts and open holds, up to the posting %v.\n", o.File, summary.Rows, summary.Last)
			}
			return err
		},
	}
	target.Register(cmd)
	progress.register(cmd)
	cmd.Flags().Uint32Var(&rate, "rate", backup.DefaultBytesPerSecond>>20, "MiB a second to read from each store; 0 for no limit")
	return cmd
}

func ImportCommand() *cobra.Command {
	var flags ledgerFlags
	var at moment
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Load accounts and open holds into a cluster that was made with --import",
		Long: `Load a file such as holdout export ledger writes, with its rows in any order, into a cluster
that is importing. This needs the role read-write. Nothing is written unless the whole file
passes its checks, for which it is sorted in the directory that TMPDIR names.
If the command is interrupted, run it again. End the import with holdout resume-expiry.` + momentHelp,
		Example: "  holdout import ledger.csv --at 2027-01-01",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			client, _, err := flags.connect()
			if err != nil {
				return err
			}
			defer client.Close()
			summary, err := importer.Import(cmd.Context(), importer.Options{
				Client: client, File: args[0], At: ledgerclient.RoundUp(at.Time), Progress: flags.progress(cmd),
				PassOver: func(line int, reason string) {
					fmt.Fprintf(cmd.ErrOrStderr(), "Passing over line %d: %s\n", line, reason)
				},
			})
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Imported %d accounts and %d open holds. The cluster had %d of those already.\n", summary.Accounts, summary.Holds, summary.Repeats)
			}
			return err
		},
	}
	flags.register(cmd)
	cmd.Flags().Var(&at, "at", "the time of the postings that open the accounts and grant the holds (default: now)")
	return cmd
}
