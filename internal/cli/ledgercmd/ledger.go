package ledgercmd

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/operator/backup"
	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/replay"
	"holdout/internal/operator/reshape"
	"holdout/internal/operator/workdir"
	"holdout/internal/posting"
	"holdout/internal/storage/backuprepo"
)

const resumableHelp = `

The cluster goes on serving, and a user with the role read-only is enough. If the
command is interrupted, run it again with the same arguments to go on.`

// ledgerFlags are those of the commands that read the ledger through the gateways.
type ledgerFlags struct {
	cli.TargetFlags
	gateways []string
	progressFlag
	archive backup.Choice
}

func (f *ledgerFlags) register(cmd *cobra.Command) {
	f.TargetFlags.Register(cmd)
	cmd.Flags().StringSliceVar(&f.gateways, "gateway", nil, "`HOST:PORT` of the gateways to ask, in order; no cluster file is then needed (default: all in the cluster file)")
	f.progressFlag.register(cmd)
}

type progressFlag struct{ quiet bool }

func (f *progressFlag) register(cmd *cobra.Command) {
	// This keeps lines of progress out of logs. It is off because a long job would seem to hang. Turn it on in scheduled jobs. See
	// journal/books.md.
	cmd.Flags().BoolVar(&f.quiet, "quiet", false, "show no progress")
}

// registerRepository is for a command that can read a backup repository instead.
func (f *ledgerFlags) registerRepository(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.archive.From, "repository", "", "read the postings from the backup repository at this `location`, and need no cluster")
	cmd.Flags().StringVar(&f.archive.Identity, "identity", "", "the `file` with the secret key of an encrypted repository")
}

// registerUnproven is for a command that reads a repository's postings.
func (f *ledgerFlags) registerUnproven(cmd *cobra.Command) {
	// This reads postings that the repository cannot prove; there is no gain to measure. It is off because they may have been given up.
	// Turn it on if the cluster is gone, and never had a forced recovery or old disks. See journal/bug-given-up-postings-are-exported.md.
	cmd.Flags().BoolVar(&f.archive.Unproven, "unproven", false, "also read the postings that backup list calls unproven")
}

// openRepository gives nil if the command is to ask the cluster.
func (f *ledgerFlags) openRepository(cmd *cobra.Command) (*backuprepo.Repository, error) {
	if cmd.Flags().Changed("repository") {
		return f.archive.Repository(cmd.Context())
	} else if f.archive.Identity != "" {
		return nil, errors.New("--identity needs --repository")
	} else if f.archive.Unproven {
		return nil, errors.New("--unproven needs --repository")
	}
	return nil, nil
}

func (f *progressFlag) progress(cmd *cobra.Command) io.Writer {
	if f.quiet {
		return io.Discard
	}
	return cmd.ErrOrStderr()
}

// connect needs no admin address, so it works wherever an application would. It returns once a gateway has the command in its trail.
func (f *ledgerFlags) connect() (client *ledgerclient.Client, clusterID string, err error) {
	if client, clusterID, err = f.newClient(); err != nil {
		return nil, "", err
	}
	if err = client.BeginAction(f.Context()); err != nil {
		client.Close()
	}
	return client, clusterID, err
}

func (f *ledgerFlags) newClient() (client *ledgerclient.Client, clusterID string, err error) {
	// The cluster file has the hash_secret, which a reader must not need. Without the cluster's id, a resumed job still checks its last posting.
	c, file := &cluster.Cluster{ID: "unknown"}, ""
	if len(f.gateways) == 0 || f.NamesACluster() {
		if c, err = f.Load(); err != nil {
			return nil, "", err
		}
		file = f.File()
	}
	trust, login, err := f.Login.Credentials(file)
	if err != nil {
		return nil, "", err
	} else if file == "" && trust == nil && f.Login.IsGiven() {
		return nil, "", errors.New("a login needs the cluster's certificate, by which to know its gateways: give --keys, a folder that has authority.crt")
	}
	var secure *tls.Config
	if trust != nil {
		secure = trust.ForClients()
	}
	if len(f.gateways) > 0 {
		var gateways []ledgerclient.Gateway
		for _, address := range f.gateways {
			gateways = append(gateways, ledgerclient.Gateway{Address: address, TLS: secure})
		}
		return ledgerclient.New(gateways, login), c.ID, nil
	}
	forEach := func(cluster.Process) *tls.Config { return secure }
	client = ledgerclient.New(ledgerclient.GatewaysOf(c, forEach), login)
	fileClient := sync.OnceValues(f.FileClient)
	client.FindGateways = func() []ledgerclient.Gateway { // the file may be old
		current, err := fileClient()
		if err == nil {
			current, err = reshape.Refresh(f.Context(), current)
		}
		if err != nil {
			return nil
		}
		return ledgerclient.GatewaysOf(current.Cluster, forEach)
	}
	return client, c.ID, nil
}

// moment is a flag's time. It is zero if the flag was not given.
type moment struct{ time.Time }

const momentHelp = `

A TIME is a date such as 2027-01-08, which begins at midnight UTC, or a time with
its zone such as 2027-01-08T09:00:00-05:00, or Unix milliseconds.`

// finerThanNanoseconds matches the digits that time.Parse would drop without a word.
var finerThanNanoseconds = regexp.MustCompile(`[.,]\d{9}0*[1-9]`)

func (m *moment) Set(text string) (err error) {
	if millis, ok := posting.ParseMillis(text); ok {
		m.Time = time.UnixMilli(int64(millis)).UTC()
		return nil
	}
	if finerThanNanoseconds.MatchString(text) {
		return errors.New("a second may have at most nine decimal places")
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil && parsed.Unix() > 0 {
			m.Time = parsed.UTC()
			return nil
		}
	}
	return errors.New("write a date as 2027-01-08, a time with its zone as 2027-01-08T09:00:00Z, or Unix milliseconds")
}

func (m *moment) Type() string { return "TIME" }

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

// periodFlags choose the postings of a period.
type periodFlags struct{ from, until moment }

func (f *periodFlags) register(cmd *cobra.Command) {
	cmd.Flags().Var(&f.from, "from", "the start of the period (default: the oldest posting that is kept)")
	cmd.Flags().Var(&f.until, "until", "the first moment after the period (default: now)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !f.until.IsZero() && !f.from.Before(f.until.Time) {
			return errors.New("--until must be later than --from; for one day, give the next day as --until")
		}
		return nil
	}
}

func AuditCommand() *cobra.Command {
	var flags ledgerFlags
	var work string
	var asJSON, broughtForward bool
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Replay the postings, and prove that they give every balance",
		Long: `Replay every posting that is kept. Check that each one follows from those before it,
that they give the balances of every account, and that the accounts of each asset add
up to what they were opened with. The command fails if any of that is untrue.
While the first posting is kept, it also fails for an account that no posting opens.` + resumableHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, clusterID, err := flags.connect()
			if err != nil {
				return err
			}
			defer client.Close()
			report, err := replay.Audit(cmd.Context(), client, clusterID, broughtForward, workdir.Options{Path: work, Progress: flags.progress(cmd)})
			if err != nil {
				return err
			}
			if asJSON {
				err = cli.PrintJSON(cmd.OutOrStdout(), report)
			} else {
				report.Print(cmd.OutOrStdout())
			}
			if report.Faults > 0 {
				return fmt.Errorf("the audit found %d faults", report.Faults)
			}
			return err
		},
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&work, "work", "audit.partial", "the `directory` for work in progress, which is deleted at the end")
	// This passes a cluster with accounts from before format 7. It is off because an invented account would pass too. Turn it on in
	// such a cluster, until its first posting has lapsed. See journal/bug-audit-passes-an-account-that-was-never-opened.md.
	cmd.Flags().BoolVar(&broughtForward, "brought-forward", false, "the cluster has accounts from before format 7, so take on trust what an account without an open posting began with")
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/books.md.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}
