package admincmd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"holdout/internal/cli"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/reshape"
)

const watchEvery = time.Second

func StatusCommand() *cobra.Command {
	var v statusView
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say how much redundancy is left, and what to do",
		Long: `Ask every process, and say whether the cluster is writable, how many more sites it
can lose, and what needs attention. When writes are refused, say why and what would
restore them. It needs no leader, answers within two seconds, and exits 0 even when
nothing is writable.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for {
				if err := v.show(cmd.Context(), cmd.OutOrStdout()); err != nil || !v.watch {
					return err
				}
				select {
				case <-time.After(watchEvery):
				case <-cmd.Context().Done():
					return nil
				}
			}
		},
	}
	v.target.Register(cmd)
	// JSON gives programs fields that keep their names. It is off because text is easier for a person to read. Turn it on in scripts.
	// See journal/status.md.
	cmd.Flags().BoolVar(&v.json, "json", false, "print JSON; with --watch, one object a line")
	// This shows changes as they happen. It is off because the command then never ends. Turn it on during a failure or planned work. See
	// journal/status.md.
	cmd.Flags().BoolVarP(&v.watch, "watch", "w", false, "show it again every second, until interrupted")
	// This shows the healthy parts too. It is off because they bury what needs attention. Turn it on to look into a fault. See
	// journal/status.md.
	cmd.Flags().BoolVar(&v.all, "all", false, "show every store and link, and the whole history")
	return cmd
}

type statusView struct {
	target           cli.TargetFlags
	json, watch, all bool
}

// show finds the cluster afresh each time, since its layout may change during a watch.
func (v *statusView) show(ctx context.Context, out io.Writer) error {
	client, err := v.target.HastyClient()
	if err != nil && ctx.Err() != nil && v.watch {
		return nil
	} else if err != nil {
		return err
	}
	collect, text := admin.Collect, admin.Status.String
	if v.all {
		collect, text = admin.CollectWithHistory, admin.Status.Detail
	}
	status, err := reshape.Status(ctx, client, collect)
	switch {
	case ctx.Err() != nil && v.watch: // the usual end of a watch
		return nil
	case ctx.Err() != nil: // everything would seem down
		return context.Cause(ctx)
	case err != nil:
		return err
	case v.json && v.watch:
		return json.NewEncoder(out).Encode(status)
	case v.json:
		return cli.PrintJSON(out, status)
	case v.watch:
		_, err = fmt.Fprint(out, frame(out, text(status)))
	default:
		_, err = fmt.Fprint(out, text(status))
	}
	return err
}

// frame replaces the last one on a terminal, cut to fit so that the answer stays in sight.
func frame(out io.Writer, text string) string {
	file, ok := out.(*os.File)
	if !ok {
		return text + "\n"
	}
	screen, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	if err != nil || screen.Col == 0 {
		return text + "\n"
	}
	const clearScreen = "\x1b[H\x1b[2J"
	shown, rows := clearScreen, 0
	for line := range strings.Lines(text) {
		if rows += 1 + max(0, len(line)-2)/int(screen.Col); rows >= int(screen.Row) {
			break
		}
		shown += line
	}
	return shown
}
