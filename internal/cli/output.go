package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"holdout/internal/format"
)

// ExplainExpiry tells an operator who has just given up writes what becomes of the holds.
func ExplainExpiry(out io.Writer, active format.Version) {
	fmt.Fprintln(out, "NO HOLD EXPIRES until you run `holdout resume-expiry`. First have your clients send again what was lost, each write in a MULTI that begins with RESEND.")
	if active < format.Fifth {
		fmt.Fprintf(out, "RESEND needs format %d. Upgrade the processes that are left, and run `holdout finish-upgrade`, with --ignore for each place that is gone.\n", format.Fifth)
	}
}

func PrintJSON(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
