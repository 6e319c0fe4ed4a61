package servecmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"holdout/internal/cli"
	"holdout/internal/process"
)

// A supervisor restarts a process by its exit status, and only one that has left the cluster may stay down.
// It exits 0 when it leaves, and with statusHasLeft if it is started after that.
const (
	statusHasLeft = 78
	// stoppedVariable has the status for a stop by SIGTERM or SIGINT, which is otherwise 0 too. The unit sets it, so that
	// systemd restarts a process that somebody else has signalled. An earlier release would refuse a flag, after a rollback.
	stoppedVariable = "HOLDOUT_STOPPED_STATUS"
)

func stoppedStatus() (int, error) {
	text := os.Getenv(stoppedVariable)
	if text == "" {
		return 0, nil
	}
	status, err := strconv.ParseUint(text, 10, 7)
	if err != nil {
		return 0, fmt.Errorf("%s must be an exit status from 0 to 127, not %q", stoppedVariable, text)
	}
	return int(status), nil
}

// withExitStatus gives the end of a server its status. Only a signal ends ctx.
func withExitStatus(ctx context.Context, err error, stopped int) error {
	switch {
	case errors.Is(err, process.ErrHasLeft):
		return cli.ExitStatus{Status: statusHasLeft, Err: err}
	case err == nil && ctx.Err() != nil:
		return cli.ExitStatus{Status: stopped}
	}
	return err
}
