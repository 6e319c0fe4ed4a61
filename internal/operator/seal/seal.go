// Package seal hashes the ledger's postings into a chain, so that an auditor who keeps one line can later show that none has changed.
//
// A posting's hash is the SHA-256 of the previous hash and of the posting's bytes in the RESP2 reply to XRANGE.
//
// Invariant: those bytes never change. No release may add a pair to the postings that an earlier one made, or move or respell one.
package seal

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"strings"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/operator/workdir"
	"holdout/internal/posting"
	"holdout/internal/resp"
	"holdout/internal/storage/backuprepo"
)

// A Seal is the end of a chain. The zero value stands before posting 1.
type Seal struct {
	Cursor posting.Cursor
	Hash   [sha256.Size]byte
}

func (s Seal) String() string { return fmt.Sprintf("%v:%x", s.Cursor, s.Hash) }

// Parse reads CURSOR:HASH. If it may be bare, a cursor alone begins a new chain after that posting.
func Parse(text string, mayBeBare bool) (s Seal, err error) {
	cursor, digits, hasHash := strings.Cut(strings.TrimSpace(text), ":")
	hash, err := hex.DecodeString(digits)
	var ok bool
	s.Cursor, ok = posting.ParseCursor([]byte(cursor), 0)
	ok = ok && strings.Contains(cursor, "-") && (s.Cursor.Number == 0) == (s.Cursor.Time == 0)
	if !ok || err != nil || copy(s.Hash[:], hash) != len(hash) || len(hash) < len(s.Hash) && (hasHash || !mayBeBare) {
		return Seal{}, fmt.Errorf("%.120q is no seal, which is a cursor such as 1799415980962-3, a colon and 64 hexadecimal digits", text)
	}
	return s, nil
}

// chain is a seal that is being extended.
type chain struct {
	Seal
	pairs, message []byte
}

func addPair[Text string | []byte](c *chain, field string, value Text) {
	c.pairs = resp.AppendBulk(resp.AppendBulk(c.pairs, field), value)
}

// add extends the chain by the posting whose pairs have been added.
func (c *chain) add(cursor posting.Cursor, pairs int) {
	var text [41]byte
	m := resp.AppendBulk(resp.AppendArray(append(c.message[:0], c.Hash[:]...), 2), cursor.Append(text[:0]))
	c.message, c.pairs = append(resp.AppendArray(m, 2*pairs), c.pairs...), c.pairs[:0]
	c.Cursor, c.Hash = cursor, sha256.Sum256(c.message)
}

// Options say which postings to seal.
type Options struct {
	After    Seal
	Check    *Seal // nil for all up to the newest
	Progress io.Writer
}

func (o Options) validate() error {
	if o.Check != nil && o.Check.Cursor.Number < o.After.Cursor.Number {
		return fmt.Errorf("the seal to check is of %v, which is before %v", o.Check.Cursor, o.After.Cursor)
	}
	return nil
}

// conclude compares the end of a chain with the seal to check.
func (o Options) conclude(s Seal) (Seal, error) {
	if o.Check != nil && s != *o.Check {
		return s, fmt.Errorf("the seal differs: the postings after %v give %v. Either they have changed, or the chain of that seal began elsewhere", o.After.Cursor, s)
	}
	return s, nil
}

// OfCluster reads the postings through the gateways.
func OfCluster(ctx context.Context, client *ledgerclient.Client, o Options) (Seal, error) {
	if err := o.validate(); err != nil {
		return Seal{}, err
	} else if err := client.RequireFifth(ctx, "a seal"); err != nil {
		return Seal{}, err
	}
	span, err := client.Following(ctx, o.After.Cursor)
	if err != nil {
		return Seal{}, fmt.Errorf("the postings after %v cannot be sealed: %w", o.After.Cursor, err)
	}
	if o.Check != nil {
		span.Last = o.Check.Cursor
	}
	c, bar := &chain{Seal: o.After}, workdir.NewBar(o.Progress, "postings", 0, span.Left())
	err = client.Read(ctx, &span, func(page []ledgerclient.Posting) error {
		for i := range page {
			pairs := 0
			for field, value := range page[i].Pairs {
				addPair(c, field, value)
				pairs++
			}
			c.add(page[i].Cursor, pairs)
		}
		bar.Add(len(page))
		return nil
	})
	if err != nil {
		return Seal{}, err
	}
	bar.Finish()
	return o.conclude(c.Seal)
}

// OfRepository reads them from a backup repository.
func OfRepository(ctx context.Context, r *backuprepo.Repository, o Options) (Seal, error) {
	if err := o.validate(); err != nil {
		return Seal{}, err
	}
	archive, err := r.Postings(ctx, backuprepo.PostingsOptions{Read: true, Since: o.After.Cursor.Time})
	if err != nil {
		return Seal{}, err
	}
	last := archive.End.Number
	if o.Check != nil {
		last, err = o.Check.Cursor.Number, archive.CheckFormat()
	} else {
		err = archive.CheckEnd(ctx)
	}
	if err != nil {
		return Seal{}, err
	}
	if start, err := archive.Cursor(ctx, o.After.Cursor.Number); err != nil {
		return Seal{}, err
	} else if start != o.After.Cursor {
		return Seal{}, fmt.Errorf("%s has no posting with the cursor %v; `holdout backup list` shows which it has", r, o.After.Cursor)
	}
	const barStep = 4096 // postings; a step takes a lock and reads the clock
	c, bar := &chain{Seal: o.After}, workdir.NewBar(o.Progress, "postings", 0, last-o.After.Cursor.Number)
	var fields posting.Fields
	err = archive.Read(ctx, o.After.Cursor.Number+1, last, func(p *posting.Posting) error {
		pairs := fields.Of(p)
		for _, pair := range pairs {
			addPair(c, pair.Name, pair.Value)
		}
		if c.add(p.Cursor, len(pairs)); (p.Cursor.Number-o.After.Cursor.Number)%barStep == 0 {
			bar.Add(barStep)
		}
		return nil
	})
	if err != nil {
		return Seal{}, err
	}
	bar.Finish()
	return o.conclude(c.Seal)
}
