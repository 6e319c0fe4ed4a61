package ledgercmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/operator/backup"
	"holdout/internal/operator/export"
	"holdout/internal/trail"
)

func exportTrailCommand() *cobra.Command {
	var flags ledgerFlags
	var period periodFlags
	cmd := &cobra.Command{
		Use:   "trail FILE",
		Short: "Write the trail of who did what to a file",
		Long: `Write the trail of who did what to a file, whose name must end in .parquet, .csv or .jsonl.
It reads the stores, and so needs an admin, unless it is given a repository.` + momentHelp,
		Example: "  holdout export trail january.csv --from 2027-01-01 --until 2027-02-01\n" +
			"  holdout export trail all.csv --repository s3://backups/kestrel --identity backup.key",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			o := export.Options{File: args[0], Progress: flags.progress(cmd)}
			if o.Format, err = export.FormatOf(o.File); err != nil {
				return err
			}
			source, err := trailSource(cmd, &flags)
			if err != nil {
				return err
			}
			rows, err := export.Trail(cmd.Context(), o, source, period.from.Time, period.until.Time)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has %d entries of the trail.\n", o.File, rows)
			}
			return err
		},
	}
	flags.TargetFlags.Register(cmd)
	flags.progressFlag.register(cmd)
	flags.registerRepository(cmd)
	period.register(cmd)
	cmd.Flag("repository").Usage = "read the backup repository at this `location`, and need no cluster"
	cmd.Flag("from").Usage = "the start of the period (default: the oldest entry that is kept)"
	return cmd
}

func trailSource(cmd *cobra.Command, flags *ledgerFlags) (export.TrailSource, error) {
	if r, err := flags.openRepository(cmd); err != nil {
		return nil, err
	} else if r != nil {
		return r.Trail, nil
	}
	client, err := flags.Client()
	return func(ctx context.Context, visit func(trail.Entry) error) error {
		return backup.Trail(ctx, client, visit)
	}, err
}
