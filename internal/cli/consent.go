package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// ConsentFlags make a risky command say what is at stake before it acts.
type ConsentFlags struct{ yes bool }

func (f *ConsentFlags) Register(cmd *cobra.Command) {
	// This lets a risky command run unattended; there is no gain to measure. It is off so that a person reads the warning first. Turn it
	// on in scripts. See journal/planned-work.md.
	cmd.Flags().BoolVar(&f.yes, "yes", false, "print the warning, but do not ask")
}

// ConfirmWithout asks before a place is taken out of service, if that costs redundancy.
func (f *ConsentFlags) ConfirmWithout(cmd *cobra.Command, client *adminrpc.Client, place string) error {
	warning := admin.CollectPatiently(cmd.Context(), client).Without(place)
	if warning == "" {
		return nil
	}
	return f.Confirm(cmd, warning, "yes")
}

// Confirm prints the warning, and fails unless the operator then types the phrase.
func (f *ConsentFlags) Confirm(cmd *cobra.Command, warning, phrase string) error {
	fmt.Fprintln(cmd.OutOrStdout(), warning)
	if f.yes {
		return nil
	}
	return AskToType(cmd, phrase)
}

func AskToType(cmd *cobra.Command, phrase string) error {
	fmt.Fprintf(cmd.OutOrStdout(), "Type %q to go on: ", phrase)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // the end of input is a no
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		if line != phrase {
			return errors.New("not confirmed, so nothing was changed")
		}
		return nil
	case <-cmd.Context().Done():
		return context.Cause(cmd.Context())
	}
}
