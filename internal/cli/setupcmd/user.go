package setupcmd

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"holdout/internal/auth/users"
	"holdout/internal/cli"
	"holdout/internal/engine/rights"
	"holdout/internal/operator/setup"
)

func UserCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "user",
		Short: "Add, list and remove users",
		Long: `These change the file keys/users in the folder that ` + "`holdout init`" + ` wrote. Copy it to
every machine: processes take it up within a second, and ` + "`holdout cert status`" + ` shows
who has. The connections of a user that was removed or reset end at their next command.`,
	}
	cmd.AddCommand(
		addUserCommand(),
		officeCommand("reset NAME", "Give a user a new secret", cobra.ExactArgs(1), func(cmd *cobra.Command, o setup.Office, args []string) error {
			return tellOfSecret(cmd, o, args[0], o.ResetUser(args[0]))
		}),
		officeCommand("remove NAME", "Remove a user", cobra.ExactArgs(1), func(cmd *cobra.Command, o setup.Office, args []string) error {
			return tellToCopy(cmd, o.Keys.UsersFile(), o.RemoveUser(args[0]))
		}),
		officeCommand("list", "List the users, their roles and their rights", cobra.NoArgs, listUsers),
	)
	return cmd
}

func addUserCommand() *cobra.Command {
	var roleName string
	var allow, debit, read []string
	cmd := officeCommand("add NAME --role ROLE", "Add a user, and make its secret", cobra.ExactArgs(1), func(cmd *cobra.Command, o setup.Office, args []string) error {
		role, err := users.ParseRole(roleName)
		if err != nil {
			return err
		}
		r, err := rights.New(allow, debit, read)
		if err != nil {
			return err
		}
		return tellOfSecret(cmd, o, args[0], o.AddUserWithRights(args[0], role, r))
	})
	cmd.Flags().StringVar(&roleName, "role", "", "monitor (status and metrics), read-only, payments (for applications), read-write, or admin (operations too)")
	cmd.Flags().StringSliceVar(&allow, "allow", nil, "give the role payments a `right`: restrict (an ALTER that loosens nothing), force or resend; may be repeated")
	cmd.Flags().StringArrayVar(&debit, "debit", nil, "let the user open, alter, pay from and change the holds of only the accounts that match a `pattern`; may be repeated")
	cmd.Flags().StringArrayVar(&read, "read", nil, "let the user read only the accounts that match a `pattern`, or that it may debit; may be repeated")
	cmd.MarkFlagRequired("role")
	return cmd
}

func listUsers(cmd *cobra.Command, o setup.Office, _ []string) error {
	list, err := o.Keys.Users()
	if err != nil {
		return err
	}
	for _, user := range list.All() {
		fmt.Fprintln(cmd.OutOrStdout(), strings.TrimSpace(fmt.Sprintf("%-19s %s %s", user.Name, user.Role, user.Rights)))
	}
	return nil
}

// officeCommand works on the operator's files alone, and needs no running cluster.
func officeCommand(use, short string, args cobra.PositionalArgs, run func(*cobra.Command, setup.Office, []string) error) *cobra.Command {
	var target cli.TargetFlags
	cmd := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
		office, err := target.Office()
		if err != nil {
			return err
		}
		return run(cmd, office, args)
	}}
	target.RegisterFiles(cmd)
	return cmd
}

func tellOfSecret(cmd *cobra.Command, o setup.Office, user string, err error) error {
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "The secret of %s is in %s.\n", user, o.SecretFile(user))
	}
	return tellToCopy(cmd, o.Keys.UsersFile(), err)
}

func tellToCopy(cmd *cobra.Command, file string, err error) error {
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Copy %s to every machine.\n", file)
	}
	return err
}
