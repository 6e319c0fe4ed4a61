package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"holdout/internal/cli/drillcmd"
)

var rewrite = flag.Bool("rewrite", false, "write docs/cli.md anew, instead of checking it")

const (
	referenceFile = "../../docs/cli.md"
	regenerate    = "go test ./cmd/holdout -rewrite"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	want := reference(rootCommand())
	if *rewrite {
		if err := os.WriteFile(referenceFile, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(referenceFile); err != nil || string(got) != want {
		t.Errorf("docs/cli.md is not what the commands say of themselves (%v); run `%s`", err, regenerate)
	}
}

func reference(root *cobra.Command) string {
	var page strings.Builder
	fmt.Fprintf(&page, "# The holdout command\n\nThis page is made from each command's `--help`, by `%s`. What clients send is in [commands.md](commands.md).\n", regenerate)
	for _, group := range root.Groups() {
		fmt.Fprintf(&page, "\n| %s | |\n|---|---|\n", strings.ToLower(group.ID))
		for _, cmd := range visible(root) {
			if cmd.GroupID == group.ID {
				fmt.Fprintf(&page, "| [%s](#holdout-%[1]s) | %s |\n", cmd.Name(), cmd.Short)
			}
		}
	}
	page.WriteString("\nA second binary, `holdout-lab`, has [drill](#holdout-lab-drill) and [trial](#holdout-lab-trial).\n")
	for _, cmd := range append(visible(root), visible(drillcmd.Root())...) {
		describe(&page, cmd, "##")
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

func describe(page *strings.Builder, cmd *cobra.Command, heading string) {
	about := cmd.Long
	if about == "" {
		about = cmd.Short + "."
	}
	fmt.Fprintf(page, "\n%s %s\n\n%s\n", heading, cmd.CommandPath(), about)
	var usage []string
	if flags := cmd.LocalFlags().FlagUsages(); flags != "" || !cmd.HasSubCommands() {
		usage = append(usage, strings.TrimRight(strings.TrimSpace(cmd.UseLine())+"\n"+flags, "\n"))
	}
	if cmd.Example != "" {
		usage = append(usage, "Examples:\n"+cmd.Example)
	}
	if len(usage) > 0 {
		fmt.Fprintf(page, "\n```text\n%s\n```\n", strings.Join(usage, "\n\n"))
	}
	for _, child := range visible(cmd) {
		describe(page, child, "###")
	}
}
