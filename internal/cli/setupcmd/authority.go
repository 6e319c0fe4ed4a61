package setupcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/operator/setup"
)

func AuthorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority",
		Short: "Replace the certificate authority, without downtime",
		Long: `Replace the authority in three steps: add, switch, drop. After each, copy the files
that it names. The next step refuses until every process has them. Once the old
authority is dropped, no key that it signed is of any use, so this is also the
cure for a stolen one.`,
	}
	cmd.AddCommand(
		authorityStep("add", "Step 1: make a new authority, to be trusted beside the old", false, setup.Office.AddAuthority,
			"Copy %[1]s/authority.crt to every machine, and to every client. Then run `holdout authority switch`.\n"),
		authorityStep("switch", "Step 2: issue every certificate anew from the new authority", true, setup.Office.SwitchAuthority,
			"Copy each %[1]s/PLACE/PROCESS.pem to its machine. Then run `holdout authority drop`.\n"),
		authorityStep("drop", "Step 3: stop trusting the old authority", true, func(o setup.Office, _ *cluster.Cluster) error { return o.DropAuthorities() },
			"Copy %[1]s/authority.crt to every machine, and to every client. That is all.\n"),
	)
	return cmd
}

func authorityStep(name, short string, needsAll bool, step func(setup.Office, *cluster.Cluster) error, next string) *cobra.Command {
	var target cli.TargetFlags
	var force bool
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			office, c, err := target.OfficeAndCluster()
			if err == nil && needsAll && !force {
				err = checkAllHaveKeys(cmd, &target)
			}
			if err == nil {
				err = step(office, c)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), next, office.Keys)
			}
			return err
		},
	}
	if !needsAll {
		target.RegisterFiles(cmd)
		return cmd
	}
	target.Register(cmd)
	// Forcing lets a change of authority go on while a machine is down; there is no gain to measure. It is off because that
	// machine is then shut out. Turn it on if the machine is lost, or the old key is stolen. See journal/security.md.
	cmd.Flags().BoolVar(&force, "force", false, "go on though some processes lack the last step; they are shut out until they get their files")
	return cmd
}

func checkAllHaveKeys(cmd *cobra.Command, target *cli.TargetFlags) error {
	survey, err := surveyKeys(cmd, target)
	if err == nil && survey.Err() != nil {
		return fmt.Errorf("this step would shut these out; bring them up to date, or give --force:\n%w", survey.Err())
	}
	return err
}
