// Package seal hashes the ledger's postings into a chain, so that an auditor who keeps one line can later show that none has changed.
//
// A posting's hash is the SHA-256 of the previous hash and of the posting's bytes in the RESP2 reply to XRANGE.
//
// Invariant: those bytes never change. No release may add a pair to the postings that an earlier one made, or move or respell one.
package seal

import (
	"cmp"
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
	fields  posting.Fields
	message []byte
}

// addReply extends the chain by a posting that a gateway has sent.
func (c *chain) addReply(cursor posting.Cursor, reply string) {
	c.message = append(append(c.message[:0], c.Hash[:]...), reply...)
	c.Cursor, c.Hash = cursor, sha256.Sum256(c.message)
}

// add extends it by a posting, as a gateway would send that.
func (c *chain) add(p *posting.Posting) {
	var cursor [41]byte
	pairs := c.fields.Of(p)
	m := resp.AppendBulk(resp.AppendArray(append(c.message[:0], c.Hash[:]...), 2), p.Cursor.Append(cursor[:0]))
	m = resp.AppendArray(m, 2*len(pairs))
	for _, pair := range pairs {
		m = resp.AppendBulk(resp.AppendBulk(m, pair.Name), pair.Value)
	}
	c.Cursor, c.Hash, c.message = p.Cursor, sha256.Sum256(m), m
}

// Options say which postings to seal.
type Options struct {
	After    Seal
	Check    *Seal // nil for all up to the newest
	Unproven bool  // see backuprepo.PostingsOptions.AcceptUnproven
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
			c.addReply(page[i].Cursor, page[i].Reply)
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
	archive, err := r.Postings(ctx, backuprepo.PostingsOptions{Read: true, AcceptUnproven: o.Unproven, Since: o.After.Cursor.Time})
	if err != nil {
		return Seal{}, err
	}
	after, last := cmp.Or(o.After.Cursor.Number, archive.Base), archive.End.Number
	if o.Check != nil {
		last, err = o.Check.Cursor.Number, archive.CheckFormat()
	} else {
		err = archive.CheckEnd(ctx)
	}
	if err = cmp.Or(err, archive.CheckProven(min(after+1, last))); err != nil {
		return Seal{}, err
	}
	if start, err := archive.Cursor(ctx, o.After.Cursor.Number); err != nil {
		return Seal{}, err
	} else if start != o.After.Cursor {
		return Seal{}, fmt.Errorf("%s has no posting with the cursor %v; `holdout backup list` shows which it has", r, o.After.Cursor)
	}
	const barStep = 4096 // postings; a step takes a lock and reads the clock
	c, bar := &chain{Seal: o.After}, workdir.NewBar(o.Progress, "postings", 0, last-min(after, last))
	err = archive.Read(ctx, after+1, last, func(p *posting.Posting) error {
		if c.add(p); (p.Cursor.Number-after)%barStep == 0 {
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
