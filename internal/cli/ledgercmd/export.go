package ledgercmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/operator/export"
)

func ExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export", Short: "Write postings, balances or totals as Parquet, CSV or JSON lines"}

	var period periodFlags
	postings := exportSubcommand("postings", "Write the postings of a period to a file", func(cmd *cobra.Command, o export.Options) (export.Summary, error) {
		if o.Repository != nil {
			return export.FromRepository(cmd.Context(), o, period.from.Time, period.until.Time)
		}
		return export.Postings(cmd.Context(), o, period.from.Time, period.until.Time)
	})
	postings.Example = "  holdout export postings january-8.parquet --from 2027-01-08 --until 2027-01-09\n" +
		"  holdout export postings all.parquet --repository s3://backups/kestrel --identity backup.key"
	period.register(postings)

	var at moment
	balances := exportSubcommand("balances", "Write every account's balances at one instant to a file", func(cmd *cobra.Command, o export.Options) (export.Summary, error) {
		return export.Balances(cmd.Context(), o, at.Time)
	})
	balances.Example = "  holdout export balances closing.csv --at 2027-01-09"
	balances.Flags().Var(&at, "at", "count only the postings before this moment, and need all since then to be kept (default: now)")

	var separator string
	totals := exportSubcommand("totals", "Write each asset's opening balance, credits, debits and closing balance for a period to a file", func(cmd *cobra.Command, o export.Options) (export.Summary, error) {
		if cmd.Flags().Changed("by-prefix") && separator == "" {
			return export.Summary{}, errors.New("--by-prefix needs a separator, such as ':'")
		}
		return export.Totals(cmd.Context(), o, period.from.Time, period.until.Time, separator)
	})
	totals.Example = "  holdout export totals january.csv --from 2027-01-01 --until 2027-02-01 --by-prefix :"
	totals.Flags().StringVar(&separator, "by-prefix", "", "write a row for each group of accounts, which is a name up to the first such `separator`")
	period.register(totals)

	cmd.AddCommand(exportLedgerCommand(), postings, totals, balances, exportTrailCommand())
	return cmd
}

func exportSubcommand(rows, short string, run func(*cobra.Command, export.Options) (export.Summary, error)) *cobra.Command {
	var flags ledgerFlags
	cmd := &cobra.Command{
		Use:   rows + " FILE",
		Short: short,
		Long: short + `.
Its name must end in .parquet, .csv or .jsonl. It appears only once it is complete,
and until then the work is in the directory FILE.partial.` + momentHelp + resumableHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o := export.Options{File: args[0], Progress: flags.progress(cmd), Unproven: flags.archive.Unproven}
			if o.Format, err = export.FormatOf(o.File); err != nil {
				return err
			}
			if o.Repository, err = flags.openRepository(cmd); err != nil {
				return err
			} else if o.Repository == nil {
				if o.Client, o.ClusterID, err = flags.connect(); err != nil {
					return err
				}
				defer o.Client.Close()
			}
			summary, err := run(cmd, o)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s has %d rows of %s, up to the posting %v.\n", o.File, summary.Rows, rows, summary.Last)
			}
			if err == nil && summary.Earlier {
				fmt.Fprintln(cmd.OutOrStdout(), "The period begins before the cluster's first posting. If the cluster was upgraded, its payments from before `holdout finish-upgrade` have no postings.")
			}
			return err
		},
	}
	if flags.register(cmd); rows == "postings" {
		flags.registerRepository(cmd)
		flags.registerUnproven(cmd)
	}
	return cmd
}
