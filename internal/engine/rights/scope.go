package rights

import (
	"errors"
	"fmt"
	"math"

	"holdout/internal/engine/glob"
)

// Scope is the patterns of the accounts that a user may debit and read. Without a pattern of a kind, that kind is not limited.
// It is kept in the form in which it travels, so the leader matches it in place and remembers no user.
//
//	scope = {kind, literal, high byte of the length, low byte, pattern}
//
// The patterns of --debit come first. Literal is how many of the pattern's first bytes stand for themselves.
// One comparison of those rules out most patterns.
type Scope string

type kind byte

const (
	debitPattern kind = iota
	readPattern

	headBytes = 4
	// MaxScopeBytes bounds what a command may have to carry, and the time that one name takes to match.
	MaxScopeBytes = 8 << 10
)

var flagOf = [...]string{debitPattern: "--debit", readPattern: "--read"}

func newScope(debit, read []string) (Scope, error) {
	var b []byte
	for kind, patterns := range [][]string{debitPattern: debit, readPattern: read} {
		for _, pattern := range patterns {
			if pattern == "" { // as from a shell variable that is not set
				return "", errors.New(flagOf[kind] + " needs a pattern, such as 'shop:*'")
			}
			literal := min(glob.LiteralBytes(pattern), math.MaxUint8)
			b = append(append(b, byte(kind), byte(literal), byte(len(pattern)>>8), byte(len(pattern))), pattern...)
		}
	}
	if len(b) > MaxScopeBytes {
		return "", fmt.Errorf("the patterns of one user may take %d bytes, counting %d more for each, and these take %d", MaxScopeBytes, headBytes, len(b))
	}
	return Scope(b), nil
}

// Valid reports whether a scope that came over the network can be walked. All other methods rely on that.
func (s Scope) Valid() bool {
	rest := s
	for len(rest) >= headBytes && kind(rest[0]) <= readPattern && rest.firstEnd() <= len(rest) && headBytes+int(rest[1]) <= rest.firstEnd() {
		rest = rest[rest.firstEnd():]
	}
	return rest == "" && len(s) <= MaxScopeBytes
}

func (s Scope) firstEnd() int { return headBytes + int(s[2])<<8 + int(s[3]) }

func (s Scope) each(yield func(string, kind) bool) {
	for s != "" && yield(string(s[headBytes:s.firstEnd()]), kind(s[0])) {
		s = s[s.firstEnd():]
	}
}

func (s Scope) has(wanted kind) bool {
	for _, kind := range s.each {
		if kind == wanted {
			return true
		}
	}
	return false
}

// matches reports whether an account fits a pattern of some kind, or of a lower one.
func (s Scope) matches(account []byte, highest kind) bool {
	for ; s != "" && kind(s[0]) <= highest; s = s[s.firstEnd():] {
		pattern, literal := string(s[headBytes:s.firstEnd()]), int(s[1])
		if literal <= len(account) && pattern[:literal] == string(account[:literal]) && glob.MatchShort(pattern, account) {
			return true
		}
	}
	return false
}

// LimitsDebits reports whether some account may be beyond the user's writes.
func (s Scope) LimitsDebits() bool { return s.has(debitPattern) }

// LimitsReads reports whether some account may be hidden from the user.
func (s Scope) LimitsReads() bool { return s.has(readPattern) }

// MayDebit reports whether the user may open an account, alter it, pay from it and change its holds.
func (s Scope) MayDebit(account []byte) bool {
	return !s.LimitsDebits() || s.matches(account, debitPattern)
}

// MayRead reports whether the user may read an account. A pattern of either kind lets it.
func (s Scope) MayRead(account []byte) bool {
	return !s.LimitsReads() || s.matches(account, readPattern)
}
