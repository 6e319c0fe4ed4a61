package backupcmd

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/backup"
	"holdout/internal/operator/reshape"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

func BackupCommand() *cobra.Command {
	var target cli.TargetFlags
	var options backup.SnapshotOptions
	var to RepositoryFlags
	var rate uint32
	var plain bool
	cmd := &cobra.Command{
		Use:   "backup [LOCATION]",
		Short: "Save all data as of one instant, in a backup repository or a new folder",
		Long: `Save all keys, accounts, holds, ids and postings, as of one position in the log. The
cluster goes on serving. The backup has every write that was acknowledged before it began.

Without LOCATION, the stores add a snapshot to the repository that the cluster file
names. It is compressed and encrypted, and only what is new is sent.

LOCATION may be another repository: s3://BUCKET/PREFIX or a directory, with --recipient
or --unencrypted. The data then passes through this machine. With --plain, LOCATION is a
new folder, which gets a whole backup as plain files. Whoever can read those, or an
unencrypted repository, has all data and the cluster's hash_secret.`,
		Example: `  holdout backup --cluster cluster.toml
  holdout backup s3://backups/kestrel --recipient "$(holdout backup keygen backup.key)" --cluster cluster.toml
  holdout backup monday --plain --cluster cluster.toml`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.Disputed && options.Site == "" {
				return errors.New("--disputed needs --from, to say whose copy to take")
			}
			if options.Disputed && !plain {
				return errors.New("a disputed copy is only evidence, and must not be mixed with a repository's backups; give a new folder and --plain")
			}
			if len(args) > 0 {
				to.URL = args[0]
				if _, err := objstore.Open(to.URL); err != nil {
					return err
				}
			}
			client, err := target.Client()
			if err != nil {
				return err
			}
			if options.Leaderless || options.Disputed { // there may be no log to tell the layout
				client = client.For(reshape.StoresLayout(cmd.Context(), client))
			}
			options.BytesPerSecond, options.Log = int64(rate)<<20, cmd.OutOrStdout()
			switch own := client.Cluster.Backup; {
			case plain && (to.URL == "" || objstore.IsURL(to.URL) || own != nil && sameLocation(to.URL, own.URL)):
				return errors.New("--plain needs a new folder on this machine as the location")
			case own != nil && (to.URL == "" || sameLocation(to.URL, own.URL)):
				if to.saysEncryption() && !slices.Equal(to.Recipients, own.Recipients) {
					return errors.New("the cluster file says how this repository is encrypted; leave out --recipient and --unencrypted")
				}
				options.StoresUpload = !options.Leaderless // only this process can join stores that stand at different positions
				return takeSnapshot(cmd, client, own, options)
			case to.URL == "":
				return errors.New("the cluster file has no [backup], so give the location: a directory or s3://BUCKET/PREFIX with --recipient, or a new folder with --plain")
			case to.saysEncryption() || objstore.IsURL(to.URL):
				return takeSnapshot(cmd, client, &to.Backup, options)
			}
			options.Dir = to.URL
			return takeFolder(cmd, client, options.Options, plain)
		},
	}
	to.registerEncryption(cmd)
	// Plain files restore with no key to lose; there is no gain to measure. It is off because they show all data and the hash secret.
	// Turn it on for a folder that you keep private. See journal/bug-plain-backup-holds-the-hash-secret.md.
	cmd.Flags().BoolVar(&plain, "plain", false, "write a new folder of plain files, so that whoever can read them can read all data")
	cmd.MarkFlagsMutuallyExclusive("plain", "recipient")
	cmd.MarkFlagsMutuallyExclusive("plain", "unencrypted")
	// See backuprepo.DraftOptions for why this is off.
	cmd.Flags().BoolVar(&options.Full, "full", false, "send everything again, and share nothing with the repository's earlier snapshots")
	target.Register(cmd)
	cmd.Flags().StringVar(&options.Site, "from", "", "the site to read (default: a current one that does not lead)")
	cmd.Flags().Uint32Var(&rate, "rate", backup.DefaultBytesPerSecond>>20, "MiB a second to read from each store; 0 for no limit")
	// This saves data when no leader can be elected; there is no gain to measure. It is off because such a backup may lack
	// acknowledged writes. Turn it on before a forced recovery. See journal/bug-leaderless-backup.md.
	cmd.Flags().BoolVar(&options.Leaderless, "leaderless", false, "take a site's copy as it is, though it may lack acknowledged writes")
	// This saves a copy that the cluster refuses to serve; there is no gain to measure. It is off because that copy may be wrong. Turn
	// it on to keep each side of a dispute before you choose one. See journal/bug-disputed-partition-is-served.md.
	cmd.Flags().BoolVar(&options.Disputed, "disputed", false, "with --from, which may then name a store, take that copy though the scrub has found that it may be wrong")
	cmd.AddCommand(keygenCommand(), listBackupsCommand(), verifyCommand(), pruneCommand())
	return cmd
}

// sameLocation reports whether what an operator has typed means the cluster's own repository. It may leave out the parameters.
func sameLocation(typed, own string) bool {
	typedPath, typedQuery, _ := strings.Cut(absoluteLocation(typed), "?")
	ownPath, ownQuery, _ := strings.Cut(own, "?")
	return strings.TrimRight(typedPath, "/") == strings.TrimRight(ownPath, "/") && (typedQuery == "" || typedQuery == ownQuery)
}

func takeSnapshot(cmd *cobra.Command, client *adminrpc.Client, to *cluster.Backup, options backup.SnapshotOptions) error {
	bucket, err := objstore.Open(to.URL)
	if err != nil {
		return err
	}
	var r *backuprepo.Repository
	if to == client.Cluster.Backup {
		r, err = backup.OpenOwn(cmd.Context(), client, bucket)
	} else {
		r, err = backuprepo.Create(cmd.Context(), bucket, client.Cluster, *to)
	}
	if err != nil {
		return err
	}
	m, sent, err := backup.Snapshot(cmd.Context(), client, r, options)
	if err != nil {
		return err
	}
	verdict := "complete"
	if m.MayLackWrites {
		verdict = "written"
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The snapshot in %s is %s. %s were sent.\n", r, verdict, mebibytes(sent))
	describeSnapshot(cmd.OutOrStdout(), r, m)
	return nil
}

func takeFolder(cmd *cobra.Command, client *adminrpc.Client, options backup.Options, plain bool) error {
	if r, err := (backup.Choice{From: options.Dir}).Repository(cmd.Context()); err == nil {
		return fmt.Errorf("%s is a backup repository; to add a snapshot to it, give --recipient or --unencrypted as before", r)
	}
	if !plain {
		return errors.New("a backup has all data and the cluster's hash_secret, so say who may read it. Give --recipient KEY to encrypt it, " +
			"with a key from `holdout backup keygen`. Or give --plain for a folder of plain files, or --unencrypted for a repository")
	}
	b, err := backup.Take(cmd.Context(), client, options)
	if err == nil && b.MayLackWrites {
		describeBackup(cmd.OutOrStdout(), b, "is written")
	} else if err == nil {
		describeBackup(cmd.OutOrStdout(), b, "is complete")
	}
	return err
}

func verifyCommand() *cobra.Command {
	var choice backup.Choice
	var quick bool
	cmd := &cobra.Command{
		Use:   "verify LOCATION",
		Short: "Read a whole backup or repository, and check its checksums, records and sums",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			choice.From, choice.Progress = args[0], printProgress(cmd.OutOrStdout())
			r, err := choice.Repository(cmd.Context())
			if err == nil {
				return verifyRepository(cmd, r, quick)
			} else if !choice.MayBeFolder(err) {
				return err
			}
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
	cmd.Flags().StringVar(&choice.Identity, "identity", "", IdentityUsage)
	// This downloads no data and needs no key. It is off because it misses an object that was altered but has kept
	// its size. Turn it on for a daily check from a machine that must not have the key. See journal/backup-repository.md.
	cmd.Flags().BoolVar(&quick, "quick", false, "only check that a repository's objects are all there, which needs no key")
	return cmd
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
	if b.At.Postings > b.At.PostingBase {
		fmt.Fprintf(out, "  postings  %d, up to the cursor %d-%d\n", t.Postings, b.At.PostingTime, b.At.Postings)
	}
	warnOfLack(out, b.MayLackWrites)
}

func warnOfLack(out io.Writer, mayLackWrites bool) {
	if mayLackWrites {
		fmt.Fprintln(out, "No leader vouched for this backup: IT MAY LACK ACKNOWLEDGED WRITES from after its position.")
	}
}
