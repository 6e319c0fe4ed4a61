// Holdout-lab runs drills and trials. They have a binary of their own, so that the servers' does not link them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"holdout/internal/cli/drillcmd"
	"holdout/internal/sched"
)

func main() {
	sched.TakeShortTurns()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	if err := drillcmd.Root().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "holdout-lab:", err)
		os.Exit(1)
	}
}
