package db

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/store/accountfiles"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
)

// A disk reads the records below the write-back lists, as of one moment: those in Pebble, and those in the files of accounts.
// It is for one goroutine. What it returns is valid until its next read.
type disk struct {
	pebble   *pebble.Iterator
	accounts [len(filedKinds)]accountfiles.Snapshot
}

// A visitor is given records in path order, until it returns false. What it gets is valid only during the call.
type visitor = func(path []byte, r Record) bool

func (k *disk) open(d *DB) error { return k.openAround(d, func() {}) }

// openAround takes Pebble first: see convert.go. A test converts in between, as the background may.
func (k *disk) openAround(d *DB, between func()) (err error) {
	if k.pebble, err = d.pebble.NewIter(nil); err != nil {
		return err
	}
	between()
	for i, files := range d.accounts.each {
		k.accounts[i] = files.Snapshot()
	}
	return nil
}

func (k *disk) close() {
	_ = k.pebble.Close() // only repeats an error that a read has reported
	for i := range k.accounts {
		k.accounts[i].Close()
	}
}

// walkDisk walks what the disk has now.
func (d *DB) walkDisk(s span, visit visitor) error {
	var k disk
	if err := k.open(d); err != nil {
		return err
	}
	defer k.close()
	return k.walk(s, visit)
}

func (k *disk) get(path []byte) (Record, error) {
	if number, filed := filedKindOf(path); filed {
		p, files := keyspace.PartitionOfPath(path), &k.accounts[number]
		if value, found, err := files.Get(p, path[filedHeadBytes:]); value != nil {
			return keyspace.DecodeRecord(value)
		} else if found || err != nil || files.Converted().Has(p) {
			return Record{}, err
		}
	}
	if !k.pebble.SeekPrefixGE(path) {
		return Record{}, k.pebble.Error()
	}
	return recordAt(k.pebble)
}

func recordAt(it *pebble.Iterator) (Record, error) {
	value, err := it.ValueAndErr()
	if err != nil {
		return Record{}, err
	}
	return keyspace.DecodeRecord(value)
}

func walkPebble(it *pebble.Iterator, s span, visit visitor) error {
	it.SetBounds(s.Low, s.High)
	defer it.SetBounds(nil, nil)
	for ok := it.First(); ok; ok = it.Next() {
		if r, err := recordAt(it); err != nil || !visit(it.Key(), r) {
			return err
		}
	}
	return it.Error()
}

// walk visits the records of a span within one partition.
func (k *disk) walk(s span, visit visitor) error {
	inPebble := func(s span, visit visitor) error { return walkPebble(k.pebble, s, visit) }
	return k.walkWith(inPebble, (*accountfiles.Snapshot).Seek, s, visit)
}

// walkWith is walk with other ways to read Pebble and the files. It goes through the span piece by piece, each in its own home.
func (k *disk) walkWith(inPebble func(span, visitor) error, seek func(*accountfiles.Snapshot, cluster.Partition, []byte) *accountfiles.Cursor, rest span, visit visitor) (err error) {
	p, goOn := keyspace.PartitionOfPath(rest.Low), true
	watched := func(path []byte, r Record) bool {
		goOn = visit(path, r)
		return goOn
	}
	walkUpTo := func(high []byte, walk func(span, visitor) error) {
		if bytes.Compare(rest.High, high) < 0 {
			high = rest.High
		}
		if goOn && err == nil && bytes.Compare(rest.Low, high) < 0 {
			err, rest.Low = walk(span{Low: rest.Low, High: high}, watched), high
		}
	}
	for number := range filedKinds {
		own, files := keyspace.NamespaceSpan(p, filedKinds[number].namespace), &k.accounts[number]
		walkUpTo(own.Low, inPebble)
		walkUpTo(own.High, func(s span, visit visitor) error {
			c := seek(files, p, s.Low[filedHeadBytes:])
			if files.Converted().Has(p) {
				return walkFiles(c, s, visit)
			}
			return walkOver(changesAt(c, s), func(visit visitor) error { return inPebble(s, visit) }, visit)
		})
	}
	walkUpTo(rest.High, inPebble)
	return err
}

// walkFiles takes a cursor that stands at the start of a span. A return spends much of its time in this loop.
func walkFiles(c *accountfiles.Cursor, s span, visit visitor) error {
	path := bytes.Clone(s.Low[:filedHeadBytes])
	if high, bounded := bytes.CutPrefix(s.High, path); bounded {
		c.EndBefore(high)
	}
	for ; c.Valid(); c.Next() {
		if c.Value() == nil {
			continue
		}
		path = append(path[:filedHeadBytes], c.Key()...)
		if r, err := keyspace.DecodeRecord(c.Value()); err != nil || !visit(path, r) {
			return err
		}
	}
	return c.Err()
}

// A changeSource gives changes in path order, and one without a path at the end. Each is valid until the next call.
type changeSource func() (mvcc.Change, error)

// changesAt takes a cursor that stands at the start of a span.
func changesAt(c *accountfiles.Cursor, s span) changeSource {
	path, begun := bytes.Clone(s.Low[:filedHeadBytes]), false
	if high, bounded := bytes.CutPrefix(s.High, path); bounded {
		c.EndBefore(high)
	}
	return func() (mvcc.Change, error) {
		if begun {
			c.Next()
		}
		begun = true
		if !c.Valid() {
			return mvcc.Change{}, c.Err()
		}
		path = append(path[:filedHeadBytes], c.Key()...)
		if c.Value() == nil {
			return mvcc.Change{Path: path}, nil
		}
		r, err := keyspace.DecodeRecord(c.Value())
		return mvcc.Change{Path: path, Record: r}, err
	}
}

// walkOver visits the records of a walk as they are after some later changes.
func walkOver(next changeSource, walkBelow func(visitor) error, visit visitor) error {
	c, failure := next()
	goOn := failure == nil
	// passThrough visits the changes up to a path, or all if that is nil. It reports whether one replaces the path.
	passThrough := func(path []byte) (replaced bool) {
		for goOn && c.Path != nil && !replaced {
			order := bytes.Compare(c.Path, path)
			if path != nil && order > 0 {
				break
			}
			if replaced, goOn = order == 0, c.Value == nil || visit(c.Path, c.Record); goOn {
				c, failure = next()
				goOn = failure == nil
			}
		}
		return replaced
	}
	err := walkBelow(func(path []byte, r Record) bool {
		if (c.Path == nil || bytes.Compare(c.Path, path) > 0 || !passThrough(path)) && goOn {
			goOn = visit(path, r)
		}
		return goOn
	})
	if err == nil {
		passThrough(nil)
	}
	return cmp.Or(failure, err)
}
