package load

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

const (
	// There is a plain key for each accountsPerKey accounts, up to maxKeys.
	accountsPerKey, maxKeys = 10, 100_000
	// ValueBytes is the length of a plain key's value.
	ValueBytes = 256
)

// keyBook knows what each plain key can hold. A key has one SET under way at a
// time, and a value names its key and its version, from which all its bytes follow.
//
// A GET must see a version from the last that was acknowledged when it was sent to
// the last that has been made. The exception is a SET of which one attempt had no
// answer: that attempt may take effect at any later time, after newer SETs too.
type keyBook struct {
	run uint64 // in every value, since the keys may hold those of an earlier run

	mu      sync.Mutex
	keys    []keyState
	doubted map[keyVersion]bool
}

type keyState struct{ made, acknowledged uint32 }

// keyVersion names a value. Version 0 is whatever the key had before the run.
type keyVersion struct{ key, version uint32 }

func newKeyBook(accounts, stocked int) *keyBook {
	return &keyBook{run: rand.Uint64(), keys: make([]keyState, cmp.Or(stocked, min(accounts/accountsPerKey, maxKeys))), doubted: map[keyVersion]bool{}}
}

func appendKey(b []byte, prefix string, key uint32) []byte {
	return appendNumber(b, prefix+"key:", int64(key))
}

// value is the run, the key and the version in hexadecimal, and noise to fill it up.
func (k *keyBook) value(of keyVersion) string {
	raw := binary.BigEndian.AppendUint64(make([]byte, 0, ValueBytes/2), k.run)
	name := uint64(of.key)<<32 | uint64(of.version)
	raw = binary.BigEndian.AppendUint64(raw, name)
	var noise rand.PCG
	for noise.Seed(k.run, name); len(raw) < ValueBytes/2; {
		raw = binary.BigEndian.AppendUint64(raw, noise.Uint64())
	}
	return hex.EncodeToString(raw)
}

// set fills in a SET of a key, unless one is under way.
func (k *keyBook) set(r *Request, key uint32) bool {
	k.mu.Lock()
	state := &k.keys[key]
	free := state.made == state.acknowledged
	if free {
		state.made++
		r.Kind, r.plain = Set, keyVersion{key, state.made}
	}
	k.mu.Unlock()
	if free {
		r.value = k.value(r.plain)
	}
	return free
}

// offer must come before a GET is first sent.
func (k *keyBook) offer(r *Request) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r.plain.version = k.keys[r.plain.key].acknowledged
}

// withdraw takes back a SET that is sure never to take effect.
func (k *keyBook) withdraw(r *Request) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.keys[r.plain.key].made--
}

// conclude checks a request's final outcome and books it. The error says why it is wrong.
func (k *keyBook) conclude(r *Request) error {
	switch {
	case r.Outcome != Answered || r.Kind == Set && r.Text != "OK":
		return fmt.Errorf("got %s", r.Text)
	case r.Kind == Get:
		return k.check(r.plain, r.Text)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keys[r.plain.key].acknowledged = r.plain.version; r.inDoubt {
		k.doubted[r.plain] = true
	}
	return nil
}

// check judges the value that a GET found, given what was acknowledged before it was sent.
func (k *keyBook) check(least keyVersion, value string) error {
	found := keyVersion{key: least.key}
	if len(value) >= 32 && strings.HasPrefix(value, hex.EncodeToString(binary.BigEndian.AppendUint64(nil, k.run))) {
		version, _ := strconv.ParseUint(value[24:32], 16, 32)
		if found.version = uint32(version); value != k.value(found) {
			return fmt.Errorf("key %d has a value that was never sent for it: %.48s", least.key, value)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if most := k.keys[least.key].made; found.version > most || found.version < least.version && !k.doubted[found] {
		return fmt.Errorf("key %d has version %d, but must have %v", least.key, found.version, span{int64(least.version), int64(most)})
	}
	return nil
}

// stockKeys gives each stocked key its first version.
func (r *run) stockKeys(ctx context.Context) error {
	if r.StockedKeys == 0 {
		return nil
	}
	for key := range r.keys.keys {
		r.keys.keys[key] = keyState{made: 1, acknowledged: 1}
	}
	return census(ctx, r, Opening, r.keys.pages(), (*clerk).setKeys)
}

func (k *clerk) setKeys(page []keyVersion) error {
	k.out = k.out[:0]
	for _, v := range page {
		k.out = appendText(appendKey(appendCommand(k.out, "SET", 2), k.run.Prefix, v.key), k.run.keys.value(v))
	}
	err := k.send()
	for n := 0; n < len(page) && err == nil; n++ {
		_, err = k.conn.readScalar()
	}
	return err
}

// auditKeys reads every key that the run has set.
func (r *run) auditKeys(ctx context.Context) error {
	return census(ctx, r, Auditing, r.keys.pages(), (*clerk).readKeys)
}

// pages lists the acknowledged version of every key that has been set. No SET may be under way.
func (k *keyBook) pages() (pages [][]keyVersion) {
	for key, state := range k.keys {
		if state.made == 0 {
			continue
		}
		if len(pages) == 0 || len(pages[len(pages)-1]) == pageIDs {
			pages = append(pages, nil)
		}
		pages[len(pages)-1] = append(pages[len(pages)-1], keyVersion{uint32(key), state.acknowledged})
	}
	return pages
}

func (k *clerk) readKeys(page []keyVersion) error {
	k.out = k.out[:0]
	for _, least := range page {
		k.out = appendKey(appendCommand(k.out, "GET", 1), k.run.Prefix, least.key)
	}
	if err := k.send(); err != nil {
		return err
	}
	for _, least := range page {
		value, err := k.conn.readScalar()
		if err != nil {
			return err
		}
		if err := k.run.keys.check(least, value); err != nil {
			k.run.wrong(AuditPrefix + err.Error())
		}
	}
	return nil
}
