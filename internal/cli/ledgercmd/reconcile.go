package ledgercmd

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"holdout/internal/operator/reconcile"
)

func ReconcileCommand() *cobra.Command {
	var decimals []string
	var flags ledgerFlags
	var period periodFlags
	var o reconcile.Options
	cmd := &cobra.Command{
		Use:   "reconcile FILE",
		Short: "Compare a processor's CSV file of ids and amounts with the ledger",
		Long: `Compare a processor's CSV file with the payments of a period, and print as CSV each
id that is missing from the ledger, extra in the ledger, different in its amount,
or repeated in the file. The command fails if there is any.

An id's amount is all that its transfers and captures moved, and is negative for a refund.
With --account it is how much they changed that account: positive amounts must move
money the way that --direction says, and negative ones the other way.

A column that may give a currency, a direction or a status is read, or the file is
refused until a flag says what the column means. Stripe's itemized reports and Adyen's
settlement details need no such flag. Each line that is passed over is printed.` + momentHelp + resumableHelp,
		Example: "  holdout reconcile visa.csv --from 2027-01-08 --until 2027-01-09 --account visa --direction out --decimals 2 > differences.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if err := setDecimals(&o.AmountStyle, decimals); err != nil {
				return err
			}
			if o.DecimalMark != "" && o.DecimalMark != "." && o.DecimalMark != "," {
				return errors.New("--decimal-mark must be a point or a comma")
			}
			o.File, o.From, o.Until, o.AssetCode = args[0], period.from.Time, period.until.Time, o.Asset
			o.Notes = cmd.ErrOrStderr()
			o.Work.Path, o.Work.Progress = cmp.Or(o.Work.Path, filepath.Base(o.File)+".partial"), flags.progress(cmd)
			if o.Client, o.ClusterID, err = flags.connect(); err != nil {
				return err
			}
			defer o.Client.Close()
			s, err := reconcile.Run(cmd.Context(), o, cmd.OutOrStdout())
			if err != nil {
				return err
			}
			if o.From.IsZero() {
				fmt.Fprintf(cmd.ErrOrStderr(), "The period begins with the oldest posting that is kept, at %s.\n", s.From.Format(time.RFC3339Nano))
			}
			if !s.Agrees() {
				return fmt.Errorf("%d ids match, but %d are missing from the ledger, %d extra, %d different and %d repeated", s.Matched, s.Missing, s.Extra, s.Different, s.Repeated)
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "All %d ids match.\n", s.Matched)
			return nil
		},
	}
	flags.register(cmd)
	period.register(cmd)
	cmd.Flags().StringVar(&o.Account, "account", "", "compare only the payments into and out of this account")
	cmd.Flags().StringVar((*string)(&o.Direction), "direction", "", "needed with --account: in if that account gets the file's positive amounts, or out if it pays them")
	cmd.Flags().StringVar(&o.Asset, "asset", "", "compare only the payments of this asset")
	cmd.Flags().StringVar(&o.IDColumn, "id-column", "id", "the `name` of the file's column of ids")
	cmd.Flags().StringVar(&o.AmountColumn, "amount-column", "amount", "the `name` of the file's column of amounts")
	cmd.Flags().StringVar(&o.DebitColumn, "debit-column", "", "the `name` of a second column of amounts, which go the other way")
	cmd.Flags().StringVar(&o.CurrencyColumn, "currency-column", "", "the `name` of the column of currencies, if that name does not show it")
	cmd.Flags().StringVar(&o.AssetCurrency, "asset-currency", "", "the file's `name` for the asset, if one of the two is no ISO 4217 code")
	cmd.Flags().StringArrayVar(&o.IgnoredColumns, "ignore-column", nil, "the `name` of a column that gives no currency, direction or status (repeatable)")
	cmd.Flags().StringArrayVar(&o.Count, "count", nil, "rows with this `COLUMN=VALUE` count as they are written (repeatable)")
	cmd.Flags().StringArrayVar(&o.Negate, "negate", nil, "rows with this `COLUMN=VALUE` go the other way (repeatable)")
	cmd.Flags().StringArrayVar(&o.Skip, "skip", nil, "rows with this `COLUMN=VALUE` moved no money, and are passed over (repeatable)")
	cmd.Flags().IntVar(&o.HeaderLine, "header-line", 0, "the `number` of the header's line, if a title above it could be a payment")
	cmd.Flags().StringSliceVar(&decimals, "decimals", nil, "the decimal `places` of a minor unit, such as 2 if the file has 12.50 for 1250, or 2,JPY=0 (default: the file has minor units)")
	cmd.Flags().StringVar(&o.DecimalMark, "decimal-mark", "", "a point or a comma, for amounts such as 1,234 that could be read either way")
	// This reads a file that has a whole amount beside another number; there is no gain to measure. It is off because the two may be one
	// amount whose comma lacks quotes. Turn it on if the file's writer drops no cell. See journal/reconcile-understands-or-refuses.md.
	cmd.Flags().BoolVar(&o.WholeRows, "whole-rows", false, "no row lacks a cell, so 1,234.50 without quotes is two cells")
	// This reads a file whose header or title only seems to give a unit; there is no gain to measure. It is off because euros would
	// then match dollars. Turn it on if the command names a unit that is none. See journal/independent-test-of-the-books.md.
	cmd.Flags().BoolVar(&o.IgnoreUnits, "ignore-units", false, "neither the name of the amounts' column nor a title gives their currency or unit")
	// This reads a file whose debits have a minus; there is no gain to measure. It is off because a negative debit may be a reversal,
	// which goes the other way. Turn it on if the file writes every debit so. See journal/independent-test-of-the-books.md.
	cmd.Flags().BoolVar(&o.SignedDebits, "signed-debits", false, "the amounts of --debit-column are written with a minus")
	cmd.Flags().StringVar(&o.Work.Path, "work", "", "the `directory` for work in progress, which is deleted at the end (default: NAME.partial, here)")
	return cmd
}

// setDecimals reads the items of --decimals, each of the form N or CODE=N.
func setDecimals(style *reconcile.AmountStyle, items []string) error {
	const most = 18
	style.Decimals, style.DecimalsOf = -1, map[string]int{}
	for _, item := range items {
		code, number, ofOne := strings.Cut(item, "=")
		if !ofOne {
			number = item
		}
		places, err := strconv.Atoi(number)
		switch {
		case err != nil || places < 0 || places > most || code == "":
			return fmt.Errorf("--decimals must be 0 to %d, with or without a currency in front, as in JPY=0", most)
		case ofOne:
			style.DecimalsOf[strings.ToUpper(code)] = places
		default:
			style.Decimals = places
		}
	}
	return nil
}
