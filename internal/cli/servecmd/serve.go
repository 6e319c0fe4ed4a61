package servecmd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/auth/certs"
	"holdout/internal/cli"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/skew"
	"holdout/internal/process"
	"holdout/internal/storage/datadir"
)

func ServeCommand() *cobra.Command {
	var flags cli.ProcessFlags
	var keysDir cli.KeysFlag
	var insecure bool
	var clockFile string
	var listenOn map[string]string
	cmd := &cobra.Command{
		Use:   "serve PROCESS --cluster FILE --dir DIR",
		Short: "Run one process of a cluster",
		Long: `Run one process of a cluster until it is interrupted. PROCESS is SITE/log,
SITE/store-N, ENTRY/gateway[-N] or ENTRY/witness. A process that starts on an empty
folder counts as a replaced disk, and is rebuilt from the other sites.

With keys, every address speaks TLS and needs a certificate or a login. Without,
the process listens only on loopback.

It exits 0 when it leaves the cluster or is moved to another address, and 78 if it
is started after it has left. After SIGTERM or SIGINT it exits with the status in
HOLDOUT_STOPPED_STATUS, or else 0. It ignores SIGHUP.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			flags.DetachLog(args[0])
			signal.Ignore(syscall.SIGHUP) // there is nothing to reload, and systemd would take that death for a clean end
			stopped, err := stoppedStatus()
			if err != nil {
				return err
			}
			p, err := flags.Process(args[0])
			if err != nil {
				return err
			}
			if clockFile != "" {
				if !demo.Runs(p.Layout.Current()) {
					return fmt.Errorf("--%s is only for the processes of `holdout demo`, and %s is not a demo's cluster file", demo.ClockFlag, flags.ClusterFile)
				}
				p.Clock, err = skew.Follow(clockFile)
				if err != nil {
					return err
				}
			}
			p.Insecure, p.ListenOn, p.Met = insecure, listenOn, new(process.Acquaintances)
			for advertised, local := range listenOn {
				if !cluster.IsAddress(local) { // with port 0 the kernel would choose one, which nobody could know
					return fmt.Errorf("--listen has %q for %s: it must be host:port, with a port from 1 to 65535", local, advertised)
				}
				if own := p.Layout.Current().Addresses(p.Self); !slices.Contains(own, advertised) {
					return fmt.Errorf("--listen names %s, but the cluster file gives %s the addresses %v", advertised, p.Self, own)
				}
			}
			if folder, secure := keysDir.Find(flags.ClusterFile); secure {
				if p.Keys, err = openKeys(folder, p); err != nil {
					return err
				}
				go p.Keys.Watch(cmd.Context(), p.Logger)
			}
			awaitPredecessor(cmd.Context(), p.Dir)
			if err = serve(cmd.Context(), p); err != nil {
				p.Logger.Error("stopped", "error", err)
			}
			return withExitStatus(cmd.Context(), err, stopped)
		},
	}
	flags.Register(cmd)
	keysDir.Register(cmd)
	// This lets a process run behind address translation; there is no gain to measure. It is off because a machine can normally
	// bind its own address. Turn it on in a container or behind a NAT. See journal/regions.md.
	cmd.Flags().StringToStringVar(&listenOn, "listen", nil, "listen on LOCAL in place of an address in the cluster file, which others still dial; give `ADDRESS=LOCAL` for each")
	// Going without TLS saves about one core in 22 at the peak. It is off because anybody who reaches a port could
	// then move money. Turn it on only for a measurement on a closed network. See journal/security.md.
	cmd.Flags().BoolVar(&insecure, "insecure", false, "listen beyond loopback without keys: whoever reaches the process can do anything")
	// This lets a test step or stop the process's clocks, and gains nothing else. It is off because a wrong clock
	// costs elections. Only the demo turns it on, and any other cluster refuses it. See journal/log-time.md.
	cmd.Flags().StringVar(&clockFile, demo.ClockFlag, "", "follow a demo's clock faults; never for production")
	cmd.Flags().MarkHidden(demo.ClockFlag)
	return cmd
}

// awaitPredecessor lets a process be started right after it was killed. One that still runs after the wait is reported as usual.
func awaitPredecessor(ctx context.Context, dir string) {
	const longestExit = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, longestExit)
	defer cancel()
	datadir.AwaitRelease(ctx, dir)
}

func openKeys(folder certs.Folder, p process.Config) (*certs.Ring, error) {
	if p.Insecure {
		return nil, fmt.Errorf("--insecure, but there are keys in %s; do without one or the other", folder)
	}
	ring, err := certs.Open(folder, p.Layout.Current().ID, p.Self)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; copy it here, and for a new process make it first with `holdout cert issue %s`", err, p.Self)
	}
	return ring, err
}
