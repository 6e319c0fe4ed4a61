package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/template"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/cluster/demodir"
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
		if d.options.Restore != "" {
			fmt.Fprintf(out, "After a restore, no hold expires until you run `holdout resume-expiry --dir %s`.\n", d.options.Dir)
		}
		d.printWelcome(out, manifest)
		if d.Cluster().Import {
			fmt.Fprintf(out, "This demo was made with --import, so it takes payments only after `holdout resume-expiry --dir %s`. See docs/moving.md.\n", d.options.Dir)
		}
	}
	<-ctx.Done()
	fmt.Fprintf(out, "Stopping. The data stays in %s; delete that folder to start afresh.\n", d.options.Dir)
	return nil
}

var welcome = template.Must(template.New("welcome").Parse(`
  gateways   {{.Gateways}}
  dashboard  {{.Dashboard}}

In another terminal, move some money:

{{.Login}}  {{.Redis}} -p {{.FirstPort}} OPEN alice 1000
  {{.Redis}} -p {{.FirstPort}} OPEN bob 0
  {{.Redis}} -p {{.FirstPort}} TRANSFER payment-1 alice bob 250
  {{.Redis}} -p {{.LastPort}} BALANCE alice bob

{{if .Regions}}Then lose a region, move some more, and bring it back. The regions are {{.Regions}}.
{{- else}}Then lose a site, move some more, and bring it back. Four of the five can go, 15 s apart:{{end}}

  {{.Holdout}} fault{{.Dir}} kill {{.Victim}}
  {{.Holdout}} status{{.Dir}}
  {{.Holdout}} fault{{.Dir}} start {{.Victim}}

Ctrl-C stops the demo and keeps its data.

`))

func (d *Demo) printWelcome(out io.Writer, m Manifest) {
	entries := slices.DeleteFunc(slices.Clone(d.Cluster().Entries), cluster.Entry.WitnessOnly)
	var gateways []string
	for _, entry := range entries {
		gateways = append(gateways, entry.Name+" "+strings.Join(m.AllGateways[entry.Name], " "))
	}
	words := map[string]any{
		"Gateways": strings.Join(gateways, ", "), "Dashboard": m.Dashboard, "Holdout": invocation(), "Dir": "", "Redis": "redis-cli", "Login": "",
		"FirstPort": portOf(entries[0].Gateways[0].Client), "LastPort": portOf(entries[len(entries)-1].Gateways[0].Client),
	}
	if words["Victim"] = "chi"; len(d.Cluster().Regions()) > 0 {
		words["Regions"], words["Victim"] = strings.Join(d.Cluster().Regions(), ", "), d.Cluster().Regions()[0]
	}
	if defaultDir, _ := filepath.Abs(demodir.Default); d.options.Dir != defaultDir {
		words["Dir"] = " --dir " + d.options.Dir
	}
	if office := d.office(); d.keys != nil {
		words["Login"] = fmt.Sprintf("  export REDISCLI_AUTH=$(cat %s)   # the dashboard takes it too\n", office.SecretFile(setup.FirstAdmin))
		words["Redis"] = fmt.Sprintf("redis-cli --tls --cacert %s --user %s", office.Keys.AuthorityFile(), setup.FirstAdmin)
	}
	welcome.Execute(out, words) // fails only if out does
}

// invocation is how the user runs this program, so that the suggestions can be pasted.
func invocation() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/holdout"
	}
	return os.Args[0]
}
