package engine

import (
	"bytes"
	"fmt"
	"time"
	"unsafe"

	"holdout/internal/codec"
	"holdout/internal/engine/overlay"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

// machine is what a command sees while it runs.
type machine struct {
	base            View
	table           *Table           // stands in for base, unless it is nil: see Executor.Show
	prepared        *preparedCommand // what table knows of the running command, or nil
	nextKey, endKey uint32           // the part of Table.needed that the running command has yet to read
	format          format.Version   // the active one; no record of a later format may be written
	now             Time             // the command's stamp
	skew            Skew
	uptime          Uptime
	horizon         Uptime // see Times.Horizon
	present         Time   // of a read, if that is later: see Evaluate
	outdated        bool
	retention       time.Duration // the log's; zero before format.Third
	ownRetention    time.Duration // by this process's cluster file
	secret          keyhash.Secret
	interpreter     Interpreter
	changes         changes
	meter           meter
	paidForNames    int    // by the running command: see useHold
	record          []byte // for encoding one

	ledger              *ledger // nil for a read
	lastPosting         posting.Cursor
	firstFork, lastFork uint64 // see Times.FirstFork
	login               Login  // of the running command

	holdLag, holdMargin time.Duration // see Executor.SetHoldClock

	expiryPaused bool // see Times.ExpiryPaused
	era          uint64

	holdsOverdue bool // see Executor.SetHoldsOverdue
	awaitsSweep  bool // the running command depends on such a hold, and will be undone

	sweepDisputed bool // see Executor.SetSweepDisputed
}

// hashedKey is a key with the hashes that stand for it in the overlay.
type hashedKey struct {
	key    []byte
	hashes overlay.Key
}

// store puts a copy of a record under a key.
func (m *machine) store(key, record []byte, due Time, n note) {
	m.meter.copied += len(key) + len(record)
	m.changes.put(key, m.hashesOf(key), record, due, n)
}

func (m *machine) view(key []byte) ([]byte, bool) {
	if m.ledger == nil { // a read has no overlay
		return m.base.Lookup(key)
	}
	_, at, value, fetched := m.find(key)
	if at != 0 {
		return m.changes.recordAt(at), true
	}
	return value, fetched
}

// find gives a key's latest version in the overlay, or else its record in the base. A command usually reads
// its keys in the order in which it names them, and then the table already has their hashes and their numbers.
func (m *machine) find(key []byte) (hashes overlay.Key, at overlay.Position, value []byte, fetched bool) {
	t := m.table
	var number uint32
	if m.nextKey < m.endKey && sameKey(t.keys[t.needed[m.nextKey]], key) {
		number = t.needed[m.nextKey]
		m.nextKey++
	} else if number, fetched = t.numberOf(key); !fetched {
		hashes = overlayKey(m.secret, key)
		if at = m.changes.overlay.Find(hashes); at == 0 && t == nil {
			value, fetched = m.base.Lookup(key)
		}
		return hashes, at, value, fetched || at != 0
	}
	hashes = t.hashesOf(number)
	at = m.changes.overlay.Find(hashes)
	return hashes, at, t.values[number], at != 0 || t.fetched[number]
}

// sameKey compares two keys that often are the very same bytes.
func sameKey(a, b []byte) bool {
	return len(a) == len(b) && (unsafe.SliceData(a) == unsafe.SliceData(b) || string(a) == string(b))
}

func overlayKey(secret keyhash.Secret, key []byte) overlay.Key {
	return overlay.Key{Keyed: secret.Hash(key), Hash: uint32(Hash(key))}
}

// hashesOf is overlayKey, for a key that is usually the first of the running command.
func (m *machine) hashesOf(key []byte) overlay.Key {
	if p, t := m.prepared, m.table; p != nil && p.firstKey < p.endKey {
		if number := t.needed[p.firstKey]; sameKey(t.keys[number], key) {
			return t.hashesOf(number)
		}
	}
	return overlayKey(m.secret, key)
}

// read gives the record under key, or nil.
func (m *machine) read(key []byte) []byte {
	value, fetched := m.view(key)
	mustBeFetched(key, fetched)
	return value
}

// mustBeFetched stops the command. To take "not fetched" for "absent" could pay a transfer twice.
func mustBeFetched(key []byte, fetched bool) {
	if !fetched {
		panic(fmt.Sprintf("engine: key %q was not fetched", key))
	}
}

// readFollowed is read for a key that only another record names. A gateway fetches what a read names and no more,
// so there the read is outdated instead, and is done again at the leader.
func (m *machine) readFollowed(key []byte) []byte {
	if m.ledger != nil {
		return m.read(key)
	}
	value, fetched := m.view(key)
	m.outdated = m.outdated || !fetched
	return value
}

// write stores a copy of head and tail, joined, under key.
func (m *machine) write(key, head, tail []byte, due Time) {
	const longestReused = 4 << 10
	if len(head)+len(tail) > longestReused {
		m.store(key, bytes.Join([][]byte{head, tail}, nil), due, note{lasting: true})
		return
	}
	m.record = append(append(m.record[:0], head...), tail...)
	m.store(key, m.record, due, note{})
}

func (m *machine) erase(key []byte) { m.changes.put(key, m.hashesOf(key), nil, 0, note{}) }

// mustBeWhole ends the decoding of a record. Disks and links are checksummed,
// so a bad record is a bug, and no answer made from it could be trusted.
func mustBeWhole(r *codec.Reader, key, value []byte) {
	if r.Finish() != nil {
		panicMalformed(key, value)
	}
}

func panicMalformed(key, value []byte) {
	panic(malformedRecord(fmt.Sprintf("engine: malformed record under %q: %.64x", key, value)))
}

// execute runs a command, or a part of one, and sets its reply.
func (m *machine) execute(body []byte, reply *Reply) {
	var o operation
	if o.open(body); !o.code.ofMoney() {
		*reply = m.executeOther(o)
	} else if refusal := m.forbidden(&o); refusal != nil {
		*reply = *refusal
	} else if o.code.hasLegs() {
		m.pay(&o, m.fingerprint(body), reply)
	} else {
		*reply = m.executeMoney(body, &o)
	}
}

func (m *machine) executeOther(o operation) Reply {
	switch o.code {
	case opConstant:
		reply, _ := decodeConstant(o.values.bytes())
		return reply
	case opGet, opStrlen, opType, opTTL, opPTTL:
		return m.readKey(o.code, o.flags, m.item(o.keys.bytes()))
	case opMGet:
		return m.mget(o.keys)
	case opExists:
		return Integer(m.countLive(o.keys))
	case opSet, opSetEx:
		return m.set(o)
	case opMSet:
		m.mset(o.keys, o.values)
		return OK
	case opSetNX, opMSetNX:
		return m.msetnx(o.keys, o.values)
	case opGetDel:
		return m.valueReply(m.remove(o.keys.bytes()))
	case opDel:
		return m.del(o.keys)
	case opIncrBy:
		return m.incrBy(o.keys.bytes(), o.numbers.number())
	case opExpire:
		return m.expire(o.keys.bytes(), o.flags, o.numbers.number())
	case opPersist:
		return m.persist(o.keys.bytes())
	case opWatch:
		return m.watch(o)
	case opExec:
		return m.exec(o)
	case opGetEx:
		return m.getEx(o)
	case opAppend, opSetRange:
		return m.overwrite(o)
	case opGetRange:
		return m.getRange(o.keys.bytes(), o.numbers.number(), o.numbers.number())
	case opIncrByFloat:
		return m.incrByFloat(o.keys.bytes(), o.values.bytes())
	case opRename:
		return m.rename(o.keys.bytes(), o.keys.bytes(), o.flags)
	case opCopy:
		return Boolean(m.copyKey(m.item(o.keys.bytes()), o.keys.bytes(), o.flags))
	case opTime:
		return m.now.OfDay(m.skew).reply()
	case opEval:
		return m.eval(o)
	case opSweep:
		return m.sweep(o.keys)
	default:
		panic(fmt.Sprintf("engine: unknown opcode %d", o.code))
	}
}

// forbidden gives the error for a money command that must not run at all, and else nil.
func (m *machine) forbidden(o *operation) *Reply {
	if m.ledger != nil && (m.format < format.Third || m.login.onlyPayments()) { // the gateway cannot check what a script calls
		if refusal := o.forbidden(m.login, m.format); refusal != nil {
			return refusal
		}
	}
	if id := o.keys; o.code.ids() > 0 && m.isEmptyID(id.bytes()) {
		return &replyEmptyID
	}
	return nil
}

func (m *machine) executeMoney(body []byte, o *operation) Reply {
	switch o.code {
	case opBalance:
		return m.balance(o.keys)
	case opHold:
		return m.hold(o, m.fingerprint(body))
	case opCapture:
		return m.capture(o.keys.bytes(), o.numbers.number())
	case opRelease:
		return m.release(o.keys.bytes())
	case opAdjust:
		return m.adjust(o, m.fingerprint(body))
	case opLookup:
		return m.lookup(o.keys.bytes())
	case opOpen:
		return m.open(*o)
	case opAlter:
		return m.alter(o, m.fingerprint(body))
	default:
		return m.describeAccount(o.keys.bytes())
	}
}
