package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/operator/backup"
	"holdout/internal/operator/reshape"
	"holdout/internal/storage/backupfile"
)

func backupCommand() *cobra.Command {
	var target targetFlags
	var options backup.Options
	var rate uint32
	cmd := &cobra.Command{
		Use:   "backup FOLDER",
		Short: "Copy all data, as of one instant, into a new folder",
		Long: `Copy all keys, accounts, holds and ids, as of one position in the log, into a new
folder on this machine. The cluster goes on serving. The backup has every write that
was acknowledged before it began. It is not encrypted.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.Disputed && options.Site == "" {
				return errors.New("--disputed needs --from, to say whose copy to take")
			}
			client, err := target.client()
			if err != nil {
				return err
			}
			if options.Leaderless { // there may be no log to tell the layout
				client = client.For(reshape.StoresLayout(cmd.Context(), client))
			}
			options.Dir, options.BytesPerSecond, options.Log = args[0], int64(rate)<<20, cmd.OutOrStdout()
			b, err := backup.Take(cmd.Context(), client, options)
			if err == nil && b.MayLackWrites {
				describeBackup(cmd.OutOrStdout(), b, "is written")
			} else if err == nil {
				describeBackup(cmd.OutOrStdout(), b, "is complete")
			}
			return err
		},
	}
	target.register(cmd)
	cmd.Flags().StringVar(&options.Site, "from", "", "the site to read (default: a current one that does not lead)")
	cmd.Flags().Uint32Var(&rate, "rate", 50, "MiB a second to read from each store; 0 for no limit")
	// This saves data when no leader can be elected; there is no gain to measure. It is off because such a backup may lack
	// acknowledged writes. Turn it on before a forced recovery. See journal/bug-leaderless-backup.md.
	cmd.Flags().BoolVar(&options.Leaderless, "leaderless", false, "take a site's copy as it is, though it may lack acknowledged writes")
	cmd.Flags().BoolVar(&options.Disputed, "disputed", false, "with --from, take that site's copy though the scrub has found that it may be wrong")
	cmd.AddCommand(verifyCommand())
	return cmd
}

func verifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FOLDER",
		Short: "Read a whole backup, and check its checksums, records and sums",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := backupfile.Open(args[0])
			if err == nil {
				err = b.Verify(cmd.Context())
			}
			if err == nil {
				describeBackup(cmd.OutOrStdout(), b, "is sound")
			}
			return err
		},
	}
}

func describeBackup(out io.Writer, b *backupfile.Backup, verdict string) {
	t := &b.Tally
	ids := fmt.Sprint(t.SettledIDs)
	if b.MayRepeatIDs() {
		ids = "at most " + ids
	}
	fmt.Fprintf(out, `The backup in %s %s.
  id        %s
  of        cluster %s at position %d, %s, after %d writes
  records   %d accounts, %d open holds, %s settled ids and %d keys, in %.1f MiB
  money     %v available and %v held
`, b.Dir, verdict, b.ID, b.Cluster, b.At.Index, time.Unix(0, int64(b.At.Time.OfDay(b.At.Skew))).UTC().Format(time.RFC3339), b.At.Writes,
		t.Accounts, t.OpenHolds, ids, t.Keys, float64(b.Bytes())/(1<<20), &t.Available, &t.Held)
	if b.At.Postings > 0 {
		fmt.Fprintf(out, "  postings  %d, up to the cursor %d-%d\n", t.Postings, b.At.PostingTime, b.At.Postings)
	}
	warnOfLack(out, b)
}

func warnOfLack(out io.Writer, b *backupfile.Backup) {
	if b.MayLackWrites {
		fmt.Fprintln(out, "No leader vouched for this backup: IT MAY LACK ACKNOWLEDGED WRITES from after its position.")
	}
}
