package command

import (
	"errors"

	"holdout/internal/engine/ledgerrow"
	"holdout/internal/posting"
)

// IMPORT is how `holdout import` sends one row of its file:
//
//	IMPORT ACCOUNT time cells...
//	IMPORT HOLD time payer's-held cells...
//
// The time is in Unix milliseconds, or 0 for the present. The row's names are the command's keys, and its other cells the values.

var errBadResend = errors.New("ERR RESEND takes nothing, or AT and a time in Unix milliseconds, from the year 2000 on")

// parseResend gives an error and no Constant for a mistake. That discards the MULTI, which would otherwise run as an ordinary one.
func parseResend(args [][]byte) (Command, error) {
	if len(args) == 0 {
		return Draft{Code: OpResend}.Checked()
	}
	if len(args) != 2 {
		return Command{}, WrongArity("resend")
	}
	at, ok := posting.ParseMillis(string(args[1]))
	if !ok || !IsWord(args[0], "at") {
		return Command{}, errBadResend
	}
	return Draft{Code: OpResend, Numbers: []int64{int64(at)}}.Checked()
}

// ResendsAt is the time of a transaction that begins with RESEND, or zero if that has no AT.
func (o Operation) ResendsAt() int64 {
	if first := (Command{Body: o.Values.Bytes()}).Unpack(); first.Numbers.Left > 0 {
		return first.Numbers.Number()
	}
	return 0
}

// IsImport reports whether a command is either form of IMPORT.
func (code Opcode) IsImport() bool { return code == OpImportAccount || code == OpImportHold }

// importShape tells how many keys and numbers a form of IMPORT has, and the most values.
func (code Opcode) importShape() (keys, numbers, values int) {
	if code == OpImportHold {
		return 3, 2, len(ledgerrow.HoldColumns) - 3
	}
	return 1, 1, len(ledgerrow.AccountColumns) - 1
}

func parseImport(args [][]byte) (Command, error) {
	d := Draft{Code: OpImportAccount}
	if IsWord(args[0], "hold") {
		d.Code = OpImportHold
	} else if !IsWord(args[0], "account") {
		return failing(ReplySyntax)
	}
	keys, numbers, values := d.Code.importShape()
	if args = args[1:]; len(args) < numbers+keys || len(args) > numbers+keys+values {
		return Command{}, WrongArity("import")
	}
	d.Numbers = make([]int64, numbers)
	for i := range d.Numbers {
		var ok bool
		if d.Numbers[i], ok = ParseInteger(args[i]); !ok || d.Numbers[i] < 0 {
			return failing(ReplySyntax)
		}
	}
	cells := args[numbers:]
	d.Names, d.Values = cells[:keys], cells[keys:]
	var err error
	if d.Flags, err = importFlags(d.Code, cells); err != nil {
		return failing(Error("ERR in the row, " + err.Error()))
	}
	return d.Checked()
}

// importFlags also checks the row.
func importFlags(code Opcode, cells [][]byte) (Flags, error) {
	if code == OpImportHold {
		_, err := ledgerrow.ParseHold(cells)
		return 0, err
	}
	a, err := ledgerrow.ParseAccount(cells)
	if a.Held > 0 {
		return FlagHolds, err
	}
	return 0, err
}

// ImportedCells appends the cells of the row that an IMPORT carries.
func (o Operation) ImportedCells(cells [][]byte) [][]byte {
	for o.Keys.Left > 0 {
		cells = append(cells, o.Keys.Bytes()[1:])
	}
	for o.Values.Left > 0 {
		cells = append(cells, o.Values.Bytes())
	}
	return cells
}

func (o Operation) validImport() bool {
	var space [len(ledgerrow.AccountColumns)][]byte
	flags, err := importFlags(o.Code, o.ImportedCells(space[:0]))
	return err == nil && flags == o.Flags && o.Numbers.Number() >= 0
}
