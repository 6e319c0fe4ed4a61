package importer

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"holdout/internal/codec"
	"holdout/internal/engine/ledgerrow"
)

// Rows come in any order, and there may be more than fit in memory. So the checks across rows are two joins by sorting.
// The first brings each account together with the holds that name it. The second brings each hold together with its two accounts' assets.

// A role is why a record has its key. Under one key, records sort by role and then by their place in the file.
type role byte

const (
	asAccount role = iota
	asPayer
	asPayee
)

// record is a value in either sort. Those asAccount and asPayer carry the cells of their row.
type record struct {
	role   role
	number uint64 // of its row
	held   int64  // in the first sort, the row's; in the second, all that the payer holds
	other  []byte // in the first sort, an account's asset or a hold's id; in the second, the asset of the account in that role
	cells  []byte
}

func (r record) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(r.role)), r.number)
	return append(codec.AppendBytes(codec.AppendInt(b, r.held), r.other), r.cells...)
}

func readRecord(value []byte) record {
	in := codec.NewReader(value)
	return record{role(in.Byte()), binary.BigEndian.Uint64(in.Raw(8)), in.Int(), in.Bytes(), in.Rest()}
}

// ledger is the rows of a file.
type ledger struct {
	unit            string // see position
	byAccount, byID *sorter
	accounts, holds uint64

	maker         cellMaker
	cells, record []byte // for encoding one
}

func (l *ledger) at(number uint64) position { return position{l.unit, number} }

func (l *ledger) put(into *sorter, key []byte, r record) error {
	l.record = r.append(l.record[:0])
	return into.add(key, l.record)
}

// add checks a row by itself.
func (l *ledger) add(number uint64, row fileRow) error {
	cells, isHold, err := l.maker.cellsOf(row)
	if err != nil {
		return fmt.Errorf("%v: %w", l.at(number), err)
	}
	l.cells = l.cells[:0]
	for _, cell := range cells {
		l.cells = codec.AppendBytes(l.cells, cell)
	}
	if !isHold {
		a, err := ledgerrow.ParseAccount(cells)
		if err != nil {
			return fmt.Errorf("%v: %w", l.at(number), err)
		}
		l.accounts++
		return l.put(l.byAccount, a.Name, record{asAccount, number, a.Held, a.Terms.Asset.Bytes(), l.cells})
	}
	h, err := ledgerrow.ParseHold(cells)
	if err != nil {
		return fmt.Errorf("%v: %w", l.at(number), err)
	}
	l.holds++
	if err := l.put(l.byAccount, h.From, record{asPayer, number, h.Held, h.ID, l.cells}); err != nil {
		return err
	}
	return l.put(l.byAccount, h.To, record{role: asPayee, number: number, other: h.ID})
}

// joinSteps is how often the two checks together call their step.
func (l *ledger) joinSteps() uint64 { return l.accounts + 4*l.holds }

// checkAccounts finds an account that is repeated or missing, or whose holds do not add up. It fills the second sort.
func (l *ledger) checkAccounts(step func() error) error {
	var name, asset []byte
	var account record // its number is zero before the first
	var unexplained int64
	endAccount := func() error {
		if unexplained > 0 {
			return fmt.Errorf("%v: the account %q has %d held, but its holds add up to %d", l.at(account.number), name, account.held, account.held-unexplained)
		}
		return nil
	}
	err := l.byAccount.each(func(key, value []byte) error {
		if err := step(); err != nil {
			return err
		}
		switch r, same := readRecord(value), account.number != 0 && bytes.Equal(key, name); {
		case r.role == asAccount && same:
			return fmt.Errorf("%v: the account %q is repeated from %v", l.at(r.number), key, l.at(account.number))
		case r.role == asAccount:
			err := endAccount()
			name, asset, account, unexplained = append(name[:0], key...), append(asset[:0], r.other...), r, r.held
			return err
		case !same:
			return fmt.Errorf("%v: the hold %q names the account %q, which is missing from the file", l.at(r.number), r.other, key)
		case r.held > unexplained:
			return fmt.Errorf("%v: the account %q has %d held, but its holds add up to more once that of %v is counted", l.at(account.number), name, account.held, l.at(r.number))
		default:
			unexplained -= r.held
			return l.put(l.byID, r.other, record{r.role, r.number, account.held, asset, r.cells})
		}
	})
	if err != nil {
		return err
	}
	return endAccount()
}

// checkHolds finds a hold that is repeated, or whose accounts have different assets.
func (l *ledger) checkHolds(step func() error) error {
	var id, payersAsset []byte // no id is empty
	var number uint64
	return l.byID.each(func(key, value []byte) error {
		switch r := readRecord(value); {
		case r.role == asPayer && bytes.Equal(key, id):
			return fmt.Errorf("%v: the id %q is repeated from %v", l.at(r.number), key, l.at(number))
		case r.role == asPayer:
			id, payersAsset, number = append(id[:0], key...), append(payersAsset[:0], r.other...), r.number
		case !bytes.Equal(r.other, payersAsset):
			return fmt.Errorf("%v: the payer of the hold %q has the asset %q, and its payee has %q", l.at(r.number), key, payersAsset, r.other)
		}
		return step()
	})
}
