package cli

import (
	"errors"
	"fmt"
	"os"

	"holdout/internal/stderr"
)

// ExitStatus is the error of a command that has its own status to end with.
type ExitStatus struct {
	Status int
	Err    error // nil if there is nothing to say
}

func (e ExitStatus) Error() string {
	if e.Err == nil {
		return fmt.Sprint("exit status ", e.Status)
	}
	return e.Err.Error()
}

func (e ExitStatus) Unwrap() error { return e.Err }

// Exit ends the program with the outcome of its command, once the lines that it has logged are out.
func Exit(err error) {
	outcome, chosen := errors.AsType[ExitStatus](err)
	if !chosen && err != nil {
		outcome = ExitStatus{1, err}
	}
	if outcome.Err != nil {
		fmt.Fprintln(stderr.Writer, "holdout:", err)
	}
	stderr.Flush()
	os.Exit(outcome.Status)
}
