package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"holdout/internal/cli/drillcmd"
)

var rewrite = flag.Bool("rewrite", false, "write docs/cli.md and testdata/flags.txt anew, instead of checking them")

func TestTheReferenceIsCurrent(t *testing.T) {
	expectFile(t, "../../docs/cli.md", reference(rootCommand()))
}

// Operators' scripts depend on each flag and its default, so none may change unnoticed.
func TestNoFlagHasChanged(t *testing.T) {
	var flags strings.Builder
	listFlags(&flags, rootCommand())
	listFlags(&flags, drillcmd.Root())
	expectFile(t, "testdata/flags.txt", flags.String())
}

func expectFile(t *testing.T, file, want string) {
	if *rewrite {
		if err := os.WriteFile(file, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(file); err != nil || string(got) != want {
		t.Errorf("%s is not what the commands say of themselves (%v); run `go test ./cmd/holdout -rewrite`", file, err)
	}
}

func listFlags(flags *strings.Builder, cmd *cobra.Command) {
	flags.WriteString(cmd.CommandPath())
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) { fmt.Fprintf(flags, " --%s=%s", f.Name, f.DefValue) })
	flags.WriteString("\n")
	for _, child := range visible(cmd) {
		listFlags(flags, child)
	}
}

// reference is an index. Each command's --help has the rest, which a page would only repeat.
func reference(root *cobra.Command) string {
	var page strings.Builder
	page.WriteString("# The holdout command\n\n`--help` after any command gives its flags and examples. What clients send is in [commands.md](commands.md).\n")
	for _, group := range root.Groups() {
		fmt.Fprintf(&page, "\n## %s\n\n", group.ID)
		for _, cmd := range visible(root) {
			if cmd.GroupID == group.ID {
				list(&page, cmd)
			}
		}
	}
	page.WriteString("\n## holdout-lab\n\n")
	for _, cmd := range visible(drillcmd.Root()) {
		list(&page, cmd)
	}
	status, _, _ := root.Find([]string{"status"})
	page.WriteString("\n## Shared flags\n\nCommands that contact a cluster take these.\n\n")
	for _, name := range []string{"cluster", "dir", "keys", "user", "secret-file"} {
		fmt.Fprintf(&page, "- `--%s`: %s.\n", name, strings.ReplaceAll(status.Flag(name).Usage, "`", ""))
	}
	return page.String()
}

func visible(parent *cobra.Command) (commands []*cobra.Command) {
	for _, cmd := range parent.Commands() {
		if cmd.IsAvailableCommand() {
			commands = append(commands, cmd)
		}
	}
	return commands
}

func list(page *strings.Builder, cmd *cobra.Command) {
	fmt.Fprintf(page, "- `%s`: %s", cmd.Name(), cmd.Short)
	var children []string
	for _, child := range visible(cmd) {
		children = append(children, "`"+child.Name()+"`")
	}
	if len(children) > 0 {
		fmt.Fprintf(page, " (%s)", strings.Join(children, ", "))
	}
	page.WriteString(".\n")
}
