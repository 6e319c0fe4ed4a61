package setupcmd

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"holdout/internal/auth/certs"
	"holdout/internal/cli"
	"holdout/internal/cli/backupcmd"
	"holdout/internal/operator/backup"
	"holdout/internal/operator/setup"
)

const initReport = `Cluster %[1]s has %[2]d processes. In %[3]s:

  cluster.toml              for every machine
  keys/authority.crt        for every machine, and for clients
  keys/users                for every machine
  keys/PLACE/PROCESS.pem    for the machine of that process alone
  private/                  for no machine: the authority's key, and the secret of the user admin

%[4]s
Format each log and witness once, then serve every process. See docs/deployment.md.
`

func InitCommand() *cobra.Command {
	var plan setup.Plan
	var restore backup.Choice
	var backupTo backupcmd.RepositoryFlags
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Write the cluster file, the keys and the first admin of a new cluster",
		Long: `Write a new cluster's file, a certificate authority, a certificate for each
process, and the user admin. Nothing in DIR is ever overwritten.

Without --site, it makes the keys for the cluster.toml that is in DIR already.
It ends by saying which losses the layout survives.`,
		Example: `  holdout init kestrel --name kestrel \
    --site ash=10.0.1.1,10.0.1.2,10.0.1.3 --site chi=10.0.2.1,10.0.2.2,10.0.2.3 --site dal=10.0.3.1 \
    --entry nyc=10.0.6.1 --entry den=10.0.7.1 --entry lax=10.0.8.1,10.0.8.2,10.0.8.3

  holdout init kestrel --name kestrel \
    --site ash=10.0.1.1 --site ash-b=10.0.1.2 --entry nyc=10.0.1.3 --region east=ash,ash-b,nyc \
    --site sjc=10.0.2.1 --site sjc-b=10.0.2.2 --entry lax=10.0.2.3 --region west=sjc,sjc-b,lax \
    --witness dal=10.0.3.1 --region south=dal`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var err error
			if plan.BackupTo, err = backupTo.ForCluster(); err != nil {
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
				plan.Backup = new(source.About())
			}
			clusterFile := filepath.Join(args[0], "cluster.toml")
			c, err := setup.ClusterToFound(clusterFile, plan)
			if err != nil {
				return err
			}
			if err := (setup.Office{Keys: certs.Beside(clusterFile)}).Found(c); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), initReport, c.Name, len(c.Processes()), args[0], setup.Survives(c))
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&plan.Name, "name", "holdout", "the cluster's name")
	flags.StringArrayVar(&plan.Sites, "site", nil, "a site, as `NAME=LOG_HOST[,STORE_HOST...]`; give one for each, the preferred first")
	flags.StringArrayVar(&plan.Entries, "entry", nil, "an entry point, as `NAME=GATEWAY_HOST[,GATEWAY_HOST...,WITNESS_HOST]`; give one for each")
	flags.StringArrayVar(&plan.Witnesses, "witness", nil, "a witness without a gateway, as `NAME=HOST`, to break ties from a further place")
	flags.StringArrayVar(&plan.Regions, "region", nil, "places that can fail together, as `NAME=PLACE[,PLACE...]`; two sites in one region are twins")
	flags.IntVar(&plan.Stores, "stores", 1, "stores on the log's host, for a site that names no store hosts")
	flags.IntVar(&plan.Copies, "copies", 1, "copies of each partition within a site")
	flags.IntVar(&plan.FirstPort, "first-port", 7100, "each host's processes take two ports each from here on: for peers, and for admin")
	flags.IntVar(&plan.ClientPort, "client-port", 6379, "where gateways take clients")
	backupTo.RegisterForCluster(cmd)
	flags.StringVar(&restore.From, "restore", "", "the `location` of the backup that the cluster will start from: see holdout restore")
	flags.StringVar(&restore.Until, "until", "", backupcmd.UntilUsage)
	flags.StringVar(&restore.Identity, "identity", "", backupcmd.IdentityUsage)
	backupcmd.RegisterUnproven(cmd, &restore)
	cli.RegisterImport(cmd, &plan.Import)
	return cmd
}
