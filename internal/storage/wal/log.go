// Package wal keeps a site's log and voting state on disk.
//
// The log is a row of numbered segment files, each a header and then records.
// A record holds a group of writes under one checksum, and is synced before the
// next is begun. Nothing is changed in place: replacing a suffix, or the whole
// log, is one more record.
//
// Invariant: no 4 KiB block is written while it holds a synced record, not even on opening.
//
// Invariant: only the very last record can be torn by a crash. So a bad record
// with anything valid after it, a record or a segment, was once synced, and is
// damage. The last record is followed by a receipt once it is synced, so
// its damage shows too, unless a power cut took the receipt. Only then does damage
// pass for a tear; the voting core covers that by suspecting every disk at every start.
//
// A block that the disk cannot read counts as one with wrong bytes. Any other error of a read is no
// evidence of damage: it is passed on, and the files stay as they are.
//
// Every record repeats the whole state, and names the position that it follows. So damage
// to entries that were applied costs what a trim would: the log then begins behind it.
// Any other is ErrDamaged, since to drop it would take back a vote or an acknowledgement.
//
// The lineage can be long, so only the first record of a segment repeats it all. The others have it from
// the entry that was applied before them, which no write replaces. Damage can leave a gap in it, but nothing false.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// ErrDamaged reports that something once synced no longer reads back.
var ErrDamaged = errors.New("the log on disk is damaged")

// ErrClosed reports a write to a closed log.
var ErrClosed = errors.New("the log is closed")

// Options tune a Log. The zero value will do.
type Options struct {
	FS vfs.FS // the real disk by default
	// LogBytes is the size that the owner will trim to. It sets only the size
	// of segments, which are the unit of trimming.
	LogBytes int64
	// CacheBytes bounds the recent entries kept in memory.
	CacheBytes int64
	// CheckBytes is how much of the end of the log Open reads, even if all of that was applied.
	CheckBytes int64
	// Stamp names the log's owner in each new segment. Unless it is zero, another owner's segment is damage.
	Stamp uint32
}

const (
	// defaultCacheBytes is about a second of the log at the highest load, and so covers a site or a store that is only a little behind.
	defaultCacheBytes = 128 << 20
	// The log is trimmed by whole segments, so with so many it passes its size by only a sixteenth.
	// The least keeps a tiny log from making a file for each entry, and the most bounds what must be read to check one segment.
	segmentsPerLog  = 16
	minSegmentBytes = 16 << 10
	maxSegmentBytes = 32 << 20
)

func (o Options) segmentBytes() int64 {
	if o.LogBytes == 0 {
		return maxSegmentBytes
	}
	return roundUp(min(max(o.LogBytes/segmentsPerLog, minSegmentBytes), maxSegmentBytes), blockBytes)
}

// Log implements protocol.Log. Append and Close belong to one goroutine; any
// number of others may read and trim beside it, and never wait for a sync.
// They see a write only once it is synced.
type Log struct {
	files  *files
	tail   *tail // the writer's own
	keeper *keeper

	skippedReader sync.Mutex // held while a segment that Open skipped is read, so that it is read once

	mu       sync.RWMutex // never held across I/O
	index    index
	cache    cache
	segments []extent // oldest first; the last is the tail
	state    *protocol.State
	anchored bool          // a record in the tail, written since Open, has the whole lineage
	resetIn  segmentNumber // has the last reset
	poison   error

	damage     error        // that the log has outlived, until Shed has told of it
	unreadable logpos.Index // the last applied entry that a read has found damaged
}

var _ protocol.Log = (*Log)(nil)

// extent says how much of a segment is in use.
type extent struct {
	number segmentNumber
	bytes  int64
	empty  bool // it has no record after its header
}

// Open recovers the log in dir, which it creates if need be. It checks every entry that has not been
// applied, and leaves older segments until they are read.
// The caller must keep other processes out of dir.
func Open(dir string, o Options) (*Log, error) {
	l := &Log{
		files: &files{fs: cmp.Or(o.FS, vfs.Default), dir: dir, stamp: o.Stamp, segmentBytes: o.segmentBytes()},
		cache: cache{limitBytes: cmp.Or(o.CacheBytes, defaultCacheBytes)},
	}
	if err := l.recover(cmp.Or(o.CheckBytes, defaultCheckBytes)); err != nil {
		return nil, fmt.Errorf("opening the log in %s: %w", dir, err)
	}
	l.keeper = startKeeper(l.files, l.fail)
	return l, nil
}

// State is the state of the last write, or false if there has never been one.
func (l *Log) State() (protocol.State, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.state == nil {
		return protocol.State{}, false
	}
	return *l.state, true
}

// Err is why the log takes no more writes, or nil. After a failed write or sync
// nobody knows what the disk holds, and a retry that succeeded would prove
// nothing: the only way on is to open the log again.
func (l *Log) Err() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.poison
}

// fail poisons the log, and returns err.
func (l *Log) fail(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.poison = cmp.Or(l.poison, err)
	return err
}

// Close finishes trimming and releases the files. It first repeats the state in
// a record of its own, so that damage to the last real one cannot pass for a tear.
func (l *Log) Close() error {
	if errors.Is(l.Err(), ErrClosed) {
		return nil
	}
	if state, ok := l.State(); ok {
		_ = l.Append([]protocol.Write{{State: state}}) // a failure is in Err
	}
	l.keeper.stop()
	err := errors.Join(l.Err(), l.tail.file.Close())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.poison = ErrClosed
	return err
}
