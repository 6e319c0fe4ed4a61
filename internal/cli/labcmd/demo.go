package labcmd

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"holdout/internal/cli"
	"holdout/internal/cli/backupcmd"
	"holdout/internal/cluster/demodir"
	"holdout/internal/lab/demo"
	"holdout/internal/operator/backup"
)

func DemoCommand() *cobra.Command {
	var options demo.Options
	var restore backup.Choice
	var backupTo backupcmd.RepositoryFlags
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run five sites and three entry points on this machine",
		Long: `Run five sites and three entry points on this machine: the same processes as in
production, with the delays of a continent between them. The demo takes up the
data that it finds in its folder, and runs until it is interrupted.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("stores") && options.Stores == 0 {
				return errors.New("a site needs at least one store")
			}
			if cmd.Flags().Changed("gateways") && options.Gateways == 0 {
				return errors.New("an entry point needs at least one gateway")
			}
			var err error
			if options.BackupTo, err = backupTo.ForCluster(); err != nil {
				return err
			}
			if err := backupcmd.CheckRestoreFlags(restore); err != nil {
				return err
			}
			if restore.From != "" {
				source, err := restore.Open(cmd.Context())
				if err != nil {
					return err
				}
				backupcmd.DescribePoint(cmd.OutOrStdout(), source)
				options.Restore, options.Until, options.Identity, options.Unproven = restore.From, source.About().ID, restore.Identity, restore.Unproven
			}
			// The link simulator runs here. More threads would only wake each other.
			runtime.GOMAXPROCS(max(1, runtime.GOMAXPROCS(0)/8))
			defer demo.PutLinksFirst()()
			return demo.Run(cmd.Context(), options, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", demodir.Default, "folder for the data and logs")
	flags.IntVar(&options.BasePort, "base-port", demo.DefaultBasePort, "first of the 500 loopback ports to use")
	flags.IntVar(&options.Stores, "stores", 0, fmt.Sprintf("stores a site (default %d, or as the folder's data has)", demo.DefaultStores))
	flags.IntVar(&options.Copies, "copies", 0, "how many of a site's stores hold each partition: 1 or 2 (default 1, or as the folder's data has)")
	flags.IntVar(&options.Gateways, "gateways", 0, "gateways at each entry point (default 1, or as the folder's data has)")
	// This shows regions and twins. It is off because the demo's five sites and three entry points are documented,
	// and scripts name them. Turn it on to lose whole data centers, and then the machines of the last. See journal/regions.md.
	flags.BoolVar(&options.Regions, "regions", false, "run three regions with two sites and an entry point each, and a witness in a fourth")
	// Without delays a write saves round trips of 6 to 66 ms each. It is off because the demo should show what
	// distance costs. Turn it on for tests that do not depend on timing. See journal/link-simulator.md.
	flags.BoolVar(&options.NoDelay, "no-delay", false, "leave out the delays between places")
	// This makes the demo behave as production does, for about one core in 22 at the peak. It is off so that a plain
	// redis-cli works, and the demo listens only on loopback. Turn it on to try logins or TLS. See journal/security.md.
	flags.BoolVar(&options.Secure, "secure", false, "use TLS and logins everywhere, as a real cluster does")
	backupTo.RegisterForCluster(cmd)
	flags.StringVar(&restore.From, "restore", "", "start a new demo from the backup at this `location`")
	flags.StringVar(&restore.Until, "until", "", backupcmd.UntilUsage)
	flags.StringVar(&restore.Identity, "identity", "", backupcmd.IdentityUsage)
	backupcmd.RegisterUnproven(cmd, &restore)
	cli.RegisterImport(cmd, &options.Import)
	flags.StringVar(&options.Binary, "binary", "", "the holdout executable that runs the servers; replace it to rehearse an upgrade (default: this one)")
	return cmd
}
