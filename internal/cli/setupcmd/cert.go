package setupcmd

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/auth/certs"
	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/operator/setup"
)

func CertCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cert", Short: "Issue and renew certificates, and see which are in use"}
	cmd.AddCommand(issueCommand(), certStatusCommand())
	return cmd
}

func issueCommand() *cobra.Command {
	var target cli.TargetFlags
	var hosts []string
	var all bool
	var days int
	cmd := &cobra.Command{
		Use:   "issue PROCESS... | --all",
		Short: "Make a new key and certificate for processes, old or yet to be added",
		Long: `Write a new key and certificate for each process. Copy the file to its machine: a
running process takes it up within a second, and no client notices.

A certificate is good for the process's hosts in the cluster file, for those of the
one that it replaces, and for each --host. Clients and browsers check these.`,
		Example: `  holdout cert issue --all --cluster kestrel/cluster.toml
  holdout cert issue chi/store-2 --host 10.0.2.4 --cluster kestrel/cluster.toml
  holdout cert issue nyc/gateway --host ledger.example.com --cluster kestrel/cluster.toml`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if all == (len(args) > 0) || days < 1 || days > 3650 {
				return errors.New("name the processes or give --all, and from 1 to 3650 --days")
			}
			office, c, err := target.OfficeAndCluster()
			if err != nil {
				return err
			}
			var processes []cluster.Process
			for _, name := range args {
				processes = append(processes, cluster.Process(name))
			}
			if all {
				processes = office.Keys.Processes()
			}
			if err := office.Issue(c, processes, hosts, time.Duration(days)*24*time.Hour); err != nil {
				return err
			}
			for _, p := range processes {
				fmt.Fprintf(cmd.OutOrStdout(), "Copy %s to the machine of %s.\n", office.Keys.KeyFile(p), p)
			}
			return nil
		},
	}
	target.RegisterFiles(cmd)
	// This spares naming each process; there is no gain to measure. It is off because every machine then needs new files. Turn it on
	// when the certificates are about to expire. See journal/security.md.
	cmd.Flags().BoolVar(&all, "all", false, "renew every certificate in the keys folder")
	cmd.Flags().StringSliceVar(&hosts, "host", nil, "a further name or address by which the process is reached")
	cmd.Flags().IntVar(&days, "days", int(certs.DefaultLife.Hours()/24), "how long the certificate lasts")
	return cmd
}

func certStatusCommand() *cobra.Command {
	var target cli.TargetFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show when each certificate expires, and who lacks the latest keys or users",
		Long:  "Ask every process which keys it is using. It exits 0 only if all have the latest files of the keys folder.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			survey, err := surveyKeys(cmd, &target)
			if err != nil {
				return err
			}
			if fmt.Fprint(cmd.OutOrStdout(), survey); survey.Err() != nil {
				return errors.New("not every process is up to date")
			}
			return nil
		},
	}
	target.Register(cmd)
	return cmd
}

func surveyKeys(cmd *cobra.Command, target *cli.TargetFlags) (setup.Survey, error) {
	office, err := target.Office()
	if err != nil {
		return nil, err
	}
	client, err := target.CurrentClient(cmd.Context())
	if err != nil {
		return nil, err
	}
	return office.Survey(cmd.Context(), client), nil
}
