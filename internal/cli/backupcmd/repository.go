package backupcmd

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/operator/backup"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/datadir"
	"holdout/internal/storage/objstore"
)

const (
	UntilUsage    = "the `moment` of a repository to restore: a time such as 2027-01-08T14:30:05Z, a posting's cursor, or a snapshot's id (default: the newest)"
	IdentityUsage = "the `file` with the secret key of an encrypted repository"
)

// RepositoryFlags say where backups go, and who can read them.
type RepositoryFlags struct{ cluster.Backup }

func (f *RepositoryFlags) registerEncryption(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.Recipients, "recipient", nil, "a public `key` to encrypt the backups for, from holdout backup keygen; give one for each key")
	// See cluster.Backup.Unencrypted for why this is off.
	cmd.Flags().BoolVar(&f.Unencrypted, "unencrypted", false, "do not encrypt the backups, so that whoever can read their location can read all data")
	cmd.MarkFlagsMutuallyExclusive("recipient", "unencrypted")
}

func (f *RepositoryFlags) RegisterForCluster(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.URL, "backup-to", "", "archive the log and keep snapshots at this `location`: s3://BUCKET/PREFIX, or a directory that all machines share")
	f.registerEncryption(cmd)
}

func (f *RepositoryFlags) saysEncryption() bool { return len(f.Recipients) > 0 || f.Unencrypted }

// ForCluster gives the table [backup] of a new cluster file, or nil.
func (f *RepositoryFlags) ForCluster() (*cluster.Backup, error) {
	if f.URL == "" && f.saysEncryption() {
		return nil, errors.New("--recipient and --unencrypted need --backup-to")
	} else if f.URL == "" {
		return nil, nil
	}
	f.URL = absoluteLocation(f.URL)
	return &f.Backup, backuprepo.CheckSettings(f.Backup)
}

func absoluteLocation(location string) string {
	if absolute, err := filepath.Abs(location); err == nil && !objstore.IsURL(location) {
		return absolute
	}
	return location
}

// printProgress prints a line every five seconds of long work.
func printProgress(out io.Writer) func(done, total int) {
	began, printed := time.Now(), time.Now()
	return func(done, total int) {
		if done == 1 { // a command may count several things in turn
			began = time.Now()
		}
		if done > 1 && time.Since(printed) >= 5*time.Second {
			printed = time.Now()
			left := time.Since(began) / time.Duration(done) * time.Duration(total-done)
			fmt.Fprintf(out, "%d of %d objects; time left: %v\n", done, total, left.Round(time.Second))
		}
	}
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20)) }

func keygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen FILE",
		Short: "Make a key for encrypted backups, and print its public half",
		Long: `Write a new age secret key to FILE, and print its public key. The cluster needs only
the public key. Keep the file off the cluster's machines, and keep a second copy:
without it no backup can be restored.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			identity, err := age.GenerateX25519Identity()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(file, "# public key: %s\n%s\n", identity.Recipient(), identity)
			if err := errors.Join(err, file.Sync(), file.Close(), datadir.SyncDir(filepath.Dir(args[0]))); err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), identity.Recipient())
			return err
		},
	}
}

func listBackupsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list LOCATION",
		Short: "Show a repository's snapshots, which moments can be restored, and any gaps",
		Long:  "Show a repository's snapshots, which postings it has, which moments can be restored,\nand any holes and gaps. It needs neither the cluster nor a key.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := backup.Choice{From: args[0]}.Repository(cmd.Context())
			if err != nil {
				return err
			}
			catalog, err := r.Catalog(cmd.Context())
			if err != nil {
				return err
			}
			encryption := "They are encrypted."
			if !r.Encrypted {
				encryption = "They are NOT encrypted."
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "%s has the backups of cluster %q. %s\n\n", r, r.Cluster, encryption)
			if len(catalog.Snapshots) == 0 {
				_, err := fmt.Fprintln(out, "There is no snapshot, so nothing can be restored. `holdout backup` takes one.")
				return err
			}
			table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "SNAPSHOT\tTIME\tPOSITION\tLAST CURSOR")
			for _, s := range catalog.Snapshots {
				if fmt.Fprintf(table, "%s\t%v\t%d\t%v", s.ID, s.Position, s.Index, s.Cursor); s.Leaderless {
					fmt.Fprint(table, "  (leaderless)")
				}
				if catalog.Doubt(s) != "" {
					fmt.Fprint(table, "  (unproven)")
				}
				fmt.Fprintln(table)
			}
			fmt.Fprintln(table)
			postings, err := r.Postings(cmd.Context(), backuprepo.PostingsOptions{})
			if errors.Is(err, objstore.ErrUnavailable) {
				return err
			} else if err != nil { // the rest of the list helps to mend that, and verify is what fails for it
				fmt.Fprintf(table, "The postings cannot be listed: %v\n\n", err)
				postings = nil
			}
			return errors.Join(table.Flush(), printPostings(cmd, r, postings), printTimeline(out, catalog))
		},
	}
}

// printPostings prints nothing for a repository from before format 9, or if its postings are unknown.
func printPostings(cmd *cobra.Command, r *backuprepo.Repository, p *backuprepo.Postings) error {
	if p == nil || p.Format < format.Fifth {
		return nil
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "POSTINGS\tFROM\tUNTIL\tNUMBERS")
	row := func(verdict string, from, through, first, last uint64) {
		if verdict == "kept" && first <= p.Unproven.Number {
			verdict = "unproven"
		}
		if first <= last {
			fmt.Fprintf(table, "%s\t%v\t%v\t%d to %d\n", verdict, backuprepo.Position{Millis: int64(from)}, backuprepo.Position{Millis: int64(through)}, first, last)
		}
	}
	next, since := p.Before.Number+1, p.FirstTime()
	for _, h := range p.Holes {
		row("kept", since, h.From, next, h.First-1)
		verdict := "HOLE"
		if h.Gap {
			verdict = "HOLE (the cluster gave them up)"
		}
		row(verdict, h.From, h.Through, h.First, h.Last)
		next, since = max(next, h.Last+1), max(since, h.Through)
	}
	row("kept", since, p.End.Time, next, p.End.Number)
	if p.Unproven.Number != 0 {
		fmt.Fprintf(table, "The postings up to %v are unproven. %s to an export or a seal.\n", p.Unproven, backuprepo.UnprovenPostingsAdvice)
	}
	if p.Unread.Number != 0 {
		fmt.Fprintf(table, "Snapshots of earlier releases also have postings, up to %v. A full `holdout backup verify` shows which.\n", p.Unread)
	}
	keep, _, err := r.PostingsKeptFor(cmd.Context())
	if keep > 0 {
		fmt.Fprintf(table, "A prune keeps the postings of each snapshot for %s.\n", cluster.FormatPeriod(keep))
	}
	fmt.Fprintln(table)
	return errors.Join(table.Flush(), err)
}

func printTimeline(out io.Writer, catalog backuprepo.Catalog) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MOMENTS\tFROM\tUNTIL\tCURSORS")
	for _, span := range catalog.Timeline() {
		verdict := "GAP"
		if span.Unproven {
			verdict = "unproven"
		} else if span.Restorable {
			verdict = "restorable"
		} else if span.From.Era != span.To.Era {
			verdict = "GAP (forced recovery)"
		}
		fmt.Fprintf(table, "%s\t%v\t%v\t%v to %v\n", verdict, span.From, span.To, span.From.Cursor, span.To.Cursor)
	}
	unproven := unprovenIn(catalog)
	for _, doubt := range slices.Sorted(maps.Keys(unproven)) {
		fmt.Fprintf(table, "\nThese snapshots are unproven: %s.\n%s. A snapshot that you take now is not in doubt.\n", strings.Join(unproven[doubt], ", "), doubt)
	}
	return table.Flush()
}

// unprovenIn gives the ids of the unproven snapshots, by their doubt.
func unprovenIn(catalog backuprepo.Catalog) map[string][]string {
	ids := map[string][]string{}
	for _, s := range catalog.Snapshots {
		if doubt := catalog.Doubt(s); doubt != "" {
			ids[doubt] = append(ids[doubt], s.ID)
		}
	}
	return ids
}

func verifyRepository(cmd *cobra.Command, r *backuprepo.Repository, quick bool) error {
	v, err := r.Verify(cmd.Context(), !quick)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	if quick {
		fmt.Fprintf(out, "No object is missing from %s: %d snapshots and %d segments of the log. Their contents were not read.\n\n", r, len(v.Snapshots), len(v.Segments))
	} else {
		verdict := "is sound"
		if len(unprovenIn(v.Catalog)) > 0 {
			verdict = "has no damage, but has unproven snapshots"
		}
		fmt.Fprintf(out, "The repository %s %s: %d snapshots and %d segments of the log. Its newest snapshot:\n", r, verdict, len(v.Snapshots), len(v.Segments))
		describeSnapshot(out, r, v.Newest)
		fmt.Fprintf(out, "  history   %d postings, and at most %d settled ids\n\n", v.Tally.Postings, v.Tally.SettledIDs)
	}
	return errors.Join(printPostings(cmd, r, v.Postings), printTimeline(out, v.Catalog))
}

func describeSnapshot(out io.Writer, r *backuprepo.Repository, m *backuprepo.Manifest) {
	t := &m.Tally
	fmt.Fprintf(out, `  id        %s
  of        cluster %q at position %d, %v, after %d writes
  records   %d accounts, %d open holds and %d keys, in %s with the ids and postings
  money     %v available and %v held
  postings  up to the cursor %v
`, m.ID, r.Cluster, m.Index, m.Position, m.At.Writes, t.Accounts, t.OpenHolds, t.Keys, mebibytes(m.Bytes()), &t.Available, &t.Held, m.Cursor)
	warnOfLack(out, m.MayLackWrites)
}

func pruneCommand() *cobra.Command {
	var keep, keepPostings, identity string
	var options backuprepo.PruneOptions
	var consent cli.ConsentFlags
	cmd := &cobra.Command{
		Use:   "prune LOCATION --keep DURATION",
		Short: "Delete what a repository needs only for older moments",
		Long: `Delete what a repository needs only for moments that are older than --keep. Age is the
time for which the cluster was writable, up to the newest snapshot. That snapshot and
the log after it always stay. It needs neither the cluster nor a key, may run beside a
backup, and may be interrupted at any time. Before it deletes a snapshot, it reads back
the oldest one that stays.`,
		Example: "  holdout backup prune s3://backups/kestrel --keep 35d --keep-postings 7y",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if options.Keep, err = parseKeep("keep", keep); err != nil {
				return err
			}
			if cmd.Flags().Changed("keep-postings") {
				options.KeepPostings = new(time.Duration)
				if *options.KeepPostings, err = parseKeep("keep-postings", keepPostings); err != nil {
					return err
				} else if postings := *options.KeepPostings; postings > 0 && postings < options.Keep {
					return fmt.Errorf("--keep-postings %s is shorter than --keep %s, so nothing is pruned. The unit m is minutes: give months as days, as in 540d", keepPostings, keep)
				}
			}
			out := cmd.OutOrStdout()
			r, err := backup.Choice{From: args[0], Identity: identity, Progress: printProgress(out)}.Repository(cmd.Context())
			if err != nil {
				return err
			}
			if options.KeepPostings != nil && !options.DryRun {
				if err := confirmShorter(cmd, &consent, r, *options.KeepPostings); err != nil {
					return err
				}
			}
			options.Now = time.Now()
			pruned, err := r.Prune(cmd.Context(), options)
			if err != nil {
				return err
			}
			verb := "Deleted"
			if options.DryRun {
				verb = "Would delete"
			}
			fmt.Fprintf(out, "%s %d snapshots, %d segments of the log and %d objects of data: %s.\nThe oldest snapshot that stays is %s, of %v.\nIt stays because %s.\n",
				verb, pruned.Snapshots, pruned.Segments, pruned.DataObjects, mebibytes(pruned.Bytes), pruned.Oldest.ID, pruned.Oldest.Position, pruned.Why)
			if pruned.KeepPostings > 0 {
				fmt.Fprintf(out, "The postings of each snapshot stay for %s.\n", cluster.FormatPeriod(pruned.KeepPostings))
			}
			if pruned.Deferred {
				fmt.Fprintln(out, "A backup is under way, or was interrupted in the last day, so the snapshots' data stays for now. A later prune deletes it.")
			}
			if pruned.KeepsVersions {
				fmt.Fprintln(out, "The bucket keeps versions, so this frees no room until its noncurrent versions expire.")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&keep, "keep", "", "for how long back every moment stays restorable, such as 35d or 12h")
	cmd.Flags().StringVar(&keepPostings, "keep-postings", "", "for how long each snapshot's postings stay, such as 7y, or 0 for no longer than the snapshot (default: what the last prune was given)")
	// A dry run shows what would be deleted for good; there is no gain to measure. It is off because it frees no room, and pruning is
	// meant to run unattended. Turn it on before you first prune, or keep less. See journal/backup-repository.md.
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "only say what would be deleted")
	// This lets a repository of an earlier release be pruned at once. It is off because it destroys a snapshot that has neither its manifest
	// nor a receipt. Turn it on for one run if prune asks for it. See journal/prune-infers-nothing.md.
	cmd.Flags().BoolVar(&options.NoneMissing, "none-missing", false, "confirm that backup list shows every snapshot of a repository that an earlier release made")
	cmd.Flags().StringVar(&identity, "identity", "", "the `file` with the secret key, which is needed only to check a snapshot from before format 8")
	consent.Register(cmd)
	cmd.MarkFlagRequired("keep")
	return cmd
}

// confirmShorter asks before a repository keeps postings for less time than it remembers, or may have remembered.
func confirmShorter(cmd *cobra.Command, consent *cli.ConsentFlags, r *backuprepo.Repository, asked time.Duration) error {
	remembered, _, err := r.PostingsKeptFor(cmd.Context())
	until := fmt.Sprintf("%s keeps postings for %s.", r, cluster.FormatPeriod(remembered))
	switch {
	case errors.Is(err, objstore.ErrUnavailable):
		return err
	case err != nil:
		until = fmt.Sprintf("It is not known for how long postings were to be kept: %v.", err)
	case asked >= remembered:
		return nil
	}
	return consent.Confirm(cmd, fmt.Sprintf("%s With --keep-postings %s, older ones are deleted for good.", until, cluster.FormatPeriod(asked)), "yes")
}

func parseKeep(flag, text string) (time.Duration, error) {
	if keep, ok := cluster.ParsePeriod(text); ok && keep >= 0 {
		return keep, nil
	}
	return 0, fmt.Errorf("--%s %q is not a duration such as 35d, 12h or 7y", flag, text)
}
