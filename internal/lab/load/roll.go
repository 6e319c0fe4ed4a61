package load

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"
)

// roll draws a source's ids, and can remember what became of each in one byte:
// an id is its serial number encrypted under a random key, so it need not be kept.
//
// It takes no seed on purpose: a run that repeated an earlier one's ids would
// get that run's outcomes.
type roll struct {
	cipher cipher.Block
	drawn  uint64
	plain  ID // here, so that it need not be allocated for each id

	mu    sync.Mutex
	fates []fate // by serial number
}

// fate is an id's last state, as its client was told.
type fate uint8

const (
	untold fate = iota
	posted
	declined
	captured
	released
	expired
)

// String is LOOKUP's word for it.
func (f fate) String() string {
	return [...]string{"", "posted", "refused", "captured", "released", "expired"}[f]
}

// fateOf is untold for a request that does not settle an id.
func fateOf(r *Request) fate {
	if r.Outcome == NoFunds {
		return declined
	}
	return [Lookup + 1]fate{Transfer: posted, Capture: captured, Release: released, Lookup: expired}[r.Kind]
}

func newRoll() *roll {
	var key [16]byte
	rand.Read(key[:])                 // never fails
	block, _ := aes.NewCipher(key[:]) // nor does this, for a key of this size
	return &roll{cipher: block}
}

// draw gives a request the next id. It is not safe for concurrent use.
func (l *roll) draw(r *Request) {
	r.serial = l.drawn
	l.drawn++
	binary.LittleEndian.PutUint64(l.plain[:], r.serial)
	l.cipher.Encrypt(r.ID[:], l.plain[:])
}

func (l *roll) id(serial uint64) (id ID) {
	binary.LittleEndian.PutUint64(id[:], serial)
	l.cipher.Encrypt(id[:], id[:])
	return id
}

// note takes in a request whose outcome was as it should be.
func (l *roll) note(r *Request) {
	f := fateOf(r)
	if f == untold {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for uint64(len(l.fates)) <= r.serial {
		l.fates = append(l.fates, untold)
	}
	l.fates[r.serial] = f
}

// rollPage is a range of one roll's serial numbers.
type rollPage struct {
	roll       *roll
	first, end uint64
}

// pageIDs is how many LOOKUPs one clerk has under way.
const pageIDs = 1000

// callRoll looks up every id that was settled. The audit sees a write's money; this
// sees that its id is known, so that a retry would not pay again.
func (r *run) callRoll(ctx context.Context) error {
	var pages []rollPage
	for _, s := range r.sources {
		l := s.traffic.roll
		for first, all := uint64(0), uint64(len(l.fates)); first < all; first += pageIDs {
			pages = append(pages, rollPage{l, first, min(first+pageIDs, all)})
		}
	}
	if len(pages) == 0 {
		return nil
	}
	return census(ctx, r, Auditing, pages, (*clerk).lookUp)
}

// readState gives "" for an id that the cluster does not know. That is right for a payment that never got an answer.
func (c *conn) readState() (string, error) {
	if next, _ := c.replies.Peek(len("$-1")); isNil(next) {
		return c.readScalar()
	}
	return c.readField("state")
}

func (k *clerk) lookUp(p rollPage) error {
	k.out = k.out[:0]
	for serial := p.first; serial < p.end; serial++ {
		k.out = appendID(appendCommand(k.out, "LOOKUP", 1), p.roll.id(serial))
	}
	if err := k.send(); err != nil {
		return err
	}
	for serial := p.first; serial < p.end; serial++ {
		state, err := k.conn.readState()
		if err != nil {
			return err
		}
		if told := p.roll.fates[serial]; told != untold && state != told.String() {
			k.run.wrong(fmt.Sprintf("%sid %s was %s, and its state is now %q", AuditPrefix, p.roll.id(serial), told, state))
		}
	}
	return nil
}
