package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"holdout/internal/operator/setup"
)

// Run is `holdout demo`: it starts a demo, says what to try, and runs until ctx ends.
func Run(ctx context.Context, options Options, out io.Writer) error {
	began := time.Now()
	options.Notices = out
	d, err := Start(options)
	if err != nil {
		return err
	}
	defer d.Close()
	fmt.Fprintf(out, "Started %d processes in %s; waiting for a leader.\n", len(d.Cluster().Processes()), d.options.Dir)

	manifest, err := d.AwaitWritable(ctx)
	if err != nil && ctx.Err() == nil {
		return err
	}
	if err == nil {
		fmt.Fprintf(out, "Holdout is writable, after %.1f s.\n", time.Since(began).Seconds())
		d.printWelcome(out, manifest)
	}
	<-ctx.Done()
	fmt.Fprintf(out, "Stopping. The data stays in %s; delete that folder to start afresh.\n", d.options.Dir)
	return nil
}

const welcome = `
  gateways   %[1]s
  dashboard  %[2]s

In another terminal, move some money:

%[7]s  redis-cli %[8]s-p %[3]d OPEN alice 1000
  redis-cli %[8]s-p %[3]d OPEN bob 0
  redis-cli %[8]s-p %[3]d TRANSFER payment-1 alice bob 250
  redis-cli %[8]s-p %[4]d BALANCE alice bob

Then lose a site, move some more, and bring it back. Four of the five can go, 15 s apart:

  %[5]s fault%[6]s kill chi
  %[5]s status%[6]s
  %[5]s fault%[6]s start chi

Ctrl-C stops the demo and keeps its data.

`

func (d *Demo) printWelcome(out io.Writer, m Manifest) {
	var gateways []string
	for _, entry := range d.Cluster().Entries {
		gateways = append(gateways, entry.Name+" "+entry.Client)
	}
	dirFlag := " --dir " + d.options.Dir
	if defaultDir, _ := filepath.Abs(DefaultDir); d.options.Dir == defaultDir {
		dirFlag = ""
	}
	entries := d.Cluster().Entries
	var login, tlsFlags string
	if d.keys != nil {
		login = fmt.Sprintf("  export REDISCLI_AUTH=$(cat %s)   # the dashboard takes it too\n", d.office().SecretFile(setup.FirstAdmin))
		tlsFlags = fmt.Sprintf("--tls --cacert %s --user %s ", d.office().Keys.AuthorityFile(), setup.FirstAdmin)
	}
	fmt.Fprintf(out, welcome, strings.Join(gateways, ", "), m.Dashboard, portOf(entries[0].Client), portOf(entries[len(entries)-1].Client), invocation(), dirFlag, login, tlsFlags)
}

// invocation is how the user runs this program, so that the suggestions can be pasted.
func invocation() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/holdout"
	}
	return os.Args[0]
}
