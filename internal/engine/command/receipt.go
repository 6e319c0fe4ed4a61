package command

import (
	"strconv"

	"holdout/internal/codec"
	"holdout/internal/posting"
)

// Receipt is the reply to a POST, an ADJUST, an ALTER or a HOLD with UPTO. As pairs it would take 640 bytes of the leader's memory
// and 90 of the log, so it stays packed in a Reply of KindReceipt until that is decoded, or given to a script.
type Receipt struct {
	Cursor          posting.Cursor
	Balance, Amount int64
	Replayed        bool
}

// NoAmount is the amount in the receipt of an ALTER.
const NoAmount = -1

const receiptItems = 10

func (r Receipt) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, r.Cursor.Time), r.Cursor.Number)
	return codec.AppendBool(codec.AppendInt(codec.AppendInt(b, r.Balance), r.Amount), r.Replayed)
}

func readReceipt(r *codec.Reader) Receipt {
	return Receipt{posting.Cursor{Time: r.Uint(), Number: r.Uint()}, r.Int(), r.Int(), r.Bool()}
}

var receiptNames = [...]Reply{Bulk([]byte("cursor")), Bulk([]byte("time")), Bulk([]byte("balance")), Bulk([]byte("amount")), Bulk([]byte("replayed"))}

// pairs is the receipt as clients see it.
func (r Receipt) pairs() Reply {
	items, text := make([]Reply, 0, receiptItems), make([]byte, 0, 64)
	add := func(name int, longer []byte) {
		items, text = append(items, receiptNames[name], Bulk(longer[len(text):len(longer):len(longer)])), longer
	}
	add(0, r.Cursor.Append(text))
	add(1, strconv.AppendUint(text, r.Cursor.Time, 10))
	add(2, strconv.AppendInt(text, r.Balance, 10))
	if r.Amount != NoAmount {
		add(3, strconv.AppendInt(text, r.Amount, 10))
	}
	add(4, strconv.AppendInt(text, Boolean(r.Replayed).Int, 10))
	return Map(items...)
}

// WithLaterAlls is the receipt of a POST with ALL after its first leg, given the amounts of those legs as varints. It is not packed.
func (r Receipt) WithLaterAlls(amounts []byte) Reply {
	var text []byte
	for in := codec.NewReader(amounts); in.Len() > 0 && in.Err() == nil; {
		text = append(strconv.AppendUint(text, in.Uint(), 10), ' ')
	}
	return Map(append(r.pairs().Items, Bulk([]byte("all")), Bulk(text[:len(text)-1]))...)
}

// Unpacked is a reply that has not been through an encoding, as it would come out of one.
func (r Reply) Unpacked() Reply {
	if r.Kind == KindReceipt {
		return readReceipt(codec.NewReader(r.Text)).pairs()
	}
	return r
}

// Repeated takes the decoded reply to an Idempotent command, and gives the reply to a repeat of that command.
// It reports false unless the command has succeeded. The result shares no memory with r.
func (r Reply) Repeated() (_ Reply, ok bool) {
	switch {
	case r.Kind == KindInteger:
		return Integer(r.Int), true
	case r.Kind == KindMap && len(r.Items) > 0:
		r = r.Clone()
		r.Items[min(len(r.Items), receiptItems)-1] = Bulk([]byte("1")) // replayed
		return r, true
	}
	return Reply{}, false
}
