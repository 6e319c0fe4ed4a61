// Package paging is for the replies that a gateway puts together from pages, outside the engine's machine. It does no I/O.
// It has SCAN and ACCOUNTS, and the commands by which the leader places such a reply in its connection's order.
package paging

import (
	"bytes"
	"errors"
	"strconv"

	"holdout/internal/engine/command"
	"holdout/internal/engine/glob"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
)

// Scan holds the arguments of SCAN or ACCOUNTS. Walking the stores is the gateway's part.
type Scan struct {
	Cursor uint64
	Count  int // a hint, from 1 to MaxWeight
	// Accounts asks for the names of accounts, instead of keys.
	Accounts bool

	pattern *glob.Pattern // nil for all keys
	nothing bool          // it asks for a type other than string
}

// ParseScan checks a SCAN, given as its name and arguments. The text of an error is the reply.
func ParseScan(args [][]byte) (Scan, error) {
	if len(args) < 2 {
		return Scan{}, command.WrongArity("scan")
	}
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	if err != nil {
		return Scan{}, errors.New("ERR invalid cursor")
	}
	s := Scan{Cursor: cursor, Count: 10}
	for options := args[2:]; len(options) > 0; options = options[2:] {
		if mistake := s.setOption(options); mistake != nil {
			return Scan{}, errors.New(string(mistake.Text))
		}
	}
	return s, nil
}

// ParseAccounts checks an ACCOUNTS, which has the arguments of a SCAN except for TYPE, and each option at most once.
func ParseAccounts(args [][]byte) (Scan, error) {
	s, err := ParseScan(args)
	if s.Accounts = true; err != nil {
		return s, err
	}
	for i := 2; i < len(args); i += 2 {
		if command.IsWord(args[i], "type") || i > 4 || i == 4 && bytes.EqualFold(args[2], args[4]) {
			return s, errors.New(string(command.ReplySyntax.Text))
		}
	}
	return s, nil
}

func (s *Scan) setOption(option [][]byte) (mistake *command.Reply) {
	switch {
	case len(option) < 2:
		return &command.ReplySyntax
	case command.IsWord(option[0], "count"):
		count, ok := command.ParseInteger(option[1])
		if !ok {
			return &command.ReplyNotInteger
		}
		if count < 1 {
			return &command.ReplySyntax
		}
		s.Count = int(min(count, command.MaxWeight))
	case command.IsWord(option[0], "match"):
		s.pattern = glob.Parse(option[1], command.MaxNameBytes)
	case command.IsWord(option[0], "type"):
		s.nothing = !command.IsWord(option[1], "string")
	default:
		return &command.ReplySyntax
	}
	return nil
}

// MaxPageBytes of records end a page of a SCAN.
const MaxPageBytes = 1 << 20

// Cost is that of one page, in bytes. It allows for the slowest match that the pattern could have.
func (s Scan) Cost() int {
	const stepsPerByte = 8
	cost := command.CommandCost + 2*command.KeyCost*s.Count
	if s.pattern != nil {
		cost += min(s.Count*command.MaxNameBytes, MaxPageBytes) * s.pattern.Backtrack() / stepsPerByte
	}
	return min(cost, command.MaxBytes)
}

// Memory is what the options take while the command waits.
func (s Scan) Memory() int {
	if s.pattern == nil {
		return 0
	}
	return s.pattern.Memory()
}

// Reply answers the SCAN from a page of stored keys and their records, read at
// a position whose time is now. next is the cursor of the page after it.
func (s Scan) Reply(next uint64, keys, records [][]byte, now logclock.Time) command.Reply {
	var wanted [][]byte
	for i, key := range keys {
		name, live := schema.LiveKey(key, records[i], now)
		if s.Accounts {
			name, live = bytes.CutPrefix(key, []byte{command.NamespaceAccount})
		}
		if live && s.wants(name) {
			wanted = append(wanted, key)
		}
	}
	return ScanReply(next, wanted)
}

func (s *Scan) wants(name []byte) bool {
	return !s.nothing && (s.pattern == nil || s.pattern.Matches(name))
}

// ScanReply lists some stored keys by their names.
func ScanReply(next uint64, keys [][]byte) command.Reply {
	var names []command.Reply
	for _, key := range keys {
		names = append(names, command.Bulk(key[1:]))
	}
	return command.Array(command.Bulk(strconv.AppendUint(nil, next, 10)), command.Array(names...))
}

// PageOutdated is for a page what Evaluate's second result is for a command.
func PageOutdated(keys, records [][]byte, now, present logclock.Time) bool {
	for i, key := range keys {
		if _, live := schema.LiveKey(key, records[i], now); live && schema.DecodeItem(key, records[i]).Deadline.Passed(present) {
			return true
		}
	}
	return false
}

// CountKeys tells how many keys of a page exist at now, how many of those will expire, and how long their values are in all.
func CountKeys(keys, records [][]byte, now logclock.Time) (live, expiring int64, valueBytes int) {
	for i, key := range keys {
		if _, is := schema.LiveKey(key, records[i], now); is {
			it := schema.DecodeItem(key, records[i])
			if live, valueBytes = live+1, valueBytes+it.Length; it.Deadline != 0 {
				expiring++
			}
		}
	}
	return live, expiring, valueBytes
}
