package cli

import "github.com/spf13/cobra"

// RegisterImport adds --import to a command that makes a cluster, and that has --restore.
func RegisterImport(cmd *cobra.Command, importing *bool) {
	// This lets a new cluster take another ledger. It is off because such a cluster takes no payment until an
	// operator ends the import. Turn it on to move in. See journal/moving.md.
	cmd.Flags().BoolVar(importing, "import", false, "make a cluster that takes only holdout import and RESEND AT, until holdout resume-expiry")
	cmd.MarkFlagsMutuallyExclusive("import", "restore")
}
