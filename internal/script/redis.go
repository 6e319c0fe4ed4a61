package script

import (
	"crypto/sha1"
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"holdout/internal/engine"
)

// The library that Redis gives its scripts, and its conversions between their values and replies.

var logLevels = values{"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(3)}

// SHA1 is the name of a script in EVALSHA.
func SHA1(source []byte) string {
	sum := sha1.Sum(source)
	return hex.EncodeToString(sum[:])
}

func (s *sandbox) redisLibrary() functions {
	return functions{
		"call": func(L *lua.LState) int {
			reply, failed := s.command(L)
			if failed {
				L.Error(reply, 0)
			}
			return push(L, reply)
		},
		"pcall":        func(L *lua.LState) int { reply, _ := s.command(L); return push(L, reply) },
		"status_reply": func(L *lua.LState) int { return push(L, s.wrap("ok", s.onlyText(L))) },
		"error_reply": func(L *lua.LState) int {
			text := s.onlyText(L)
			s.spend(len(text)/2, len(text))
			code, message, hasCode := strings.Cut(strings.TrimPrefix(cString(text), "-"), " ")
			if !hasCode {
				code, message = "ERR", code
			}
			return push(L, s.wrap("err", code+" "+strings.Trim(message, "\r\n")))
		},
		"sha1hex": func(L *lua.LState) int {
			if L.GetTop() != 1 {
				s.raise("wrong number of arguments")
			}
			text, ok := s.toString(L.Get(1))
			if !ok {
				s.refuse("bad argument #1 to 'sha1hex' (string expected)")
			}
			s.spend(fieldWork+len(text)/2, len(text))
			return push(L, lua.LString(SHA1([]byte(text))))
		},
		"log": func(L *lua.LState) int { // a client has no say in a server's log
			if level := s.intAt(L, 1); L.GetTop() < 2 || level < 0 || level >= len(logLevels) {
				s.raise("redis.log() requires a level and a message")
			}
			return 0
		},
		"replicate_commands": func(L *lua.LState) int { return push(L, lua.LTrue) }, // only effects are ever replicated
	}
}

// onlyText is the argument of a function that Redis does not fail for a wrong one.
func (s *sandbox) onlyText(L *lua.LState) string {
	text, ok := L.Get(1).(lua.LString)
	if !ok || L.GetTop() != 1 {
		s.refuse("wrong number or type of arguments")
	}
	return string(text)
}

// command runs the one that the arguments spell.
func (s *sandbox) command(L *lua.LState) (result lua.LValue, failed bool) {
	if L.GetTop() == 0 {
		return s.wrap("err", "ERR Please specify at least one argument for this redis lib call"), true
	}
	args := make([][]byte, L.GetTop())
	for i := range args {
		var text string
		switch v := L.Get(i + 1).(type) {
		case lua.LString:
			text = string(v)
		case lua.LNumber:
			if math.Abs(float64(v)) >= maxExact {
				s.doomed = true // see refuse
				L.Error(s.wrap("err", "ERR a number of 2^53 or more may have been rounded: pass it as a string"), 0)
			}
			text = s.formatNumber(float64(v), 17)
		default:
			s.refuseUnworded(v)
			return s.wrap("err", "ERR Lua redis lib command arguments must be strings or integers"), true
		}
		s.spend(callWork, len(text))
		args[i] = []byte(text)
	}
	reply, _ := s.run.Call(args)
	s.spend(0, 0) // it ends the script if the call ran short
	if s.run.Unsupported {
		s.doomed = true
		L.Error(s.fromReply(reply), 0)
	}
	return s.fromReply(reply), reply.Kind == engine.KindError
}

func (s *sandbox) arrayOf(texts [][]byte) *lua.LTable {
	return s.listOf(len(texts), func(i int) lua.LValue { return lua.LString(texts[i]) })
}

// wrap makes the table that stands for a status or an error.
func (s *sandbox) wrap(name, text string) *lua.LTable {
	t := s.makeTable(0, 1)
	s.store(t, lua.LString(name), lua.LString(text))
	return t
}

// field undoes wrap.
func (s *sandbox) field(v lua.LValue, name string) (text lua.LString, ok bool) {
	if t, isTable := v.(*lua.LTable); isTable {
		s.refuseUnworded(t.RawGetString(name))
		text, ok = t.RawGetString(name).(lua.LString)
	}
	return text, ok
}

// fromReply gives an integer that a Lua number would round as a string of its digits.
func (s *sandbox) fromReply(r engine.Reply) lua.LValue {
	switch r.Kind {
	case engine.KindInteger:
		if r.Int >= maxExact || r.Int <= -maxExact {
			return lua.LString(strconv.FormatInt(r.Int, 10))
		}
		return lua.LNumber(r.Int)
	case engine.KindBulk:
		return lua.LString(r.Text) // the engine has charged for the value
	case engine.KindStatus:
		return s.wrap("ok", string(r.Text))
	case engine.KindError:
		t := s.wrap("err", string(r.Text))
		s.store(t, lua.LString("ignore_error_stats_update"), lua.LTrue) // Redis leaves that there for scripts to see
		return t
	case engine.KindArray, engine.KindMap:
		return s.listOf(len(r.Items), func(i int) lua.LValue { return s.fromReply(r.Items[i]) })
	}
	return lua.LFalse
}

// typedReplies are the fields by which Redis takes a table for one of RESP3's types.
var typedReplies = map[string]lua.LValueType{"double": lua.LTNumber, "big_number": lua.LTString, "verbatim_string": lua.LTTable, "map": lua.LTTable, "set": lua.LTTable}

// toReply takes arrays that nest up to depth.
func (s *sandbox) toReply(v lua.LValue, depth int) engine.Reply {
	text := func(kind engine.Kind, text lua.LString) engine.Reply {
		s.spend(0, len(text))
		if kind != engine.KindBulk {
			text = lua.LString(cString(string(text)))
		}
		if kind == engine.KindError {
			text = lua.LString(strings.TrimRight(string(text), "\r\n"))
		}
		return engine.Reply{Kind: kind, Text: []byte(text)}
	}
	if line, ok := s.field(v, "err"); ok {
		return text(engine.KindError, line)
	} else if line, ok := s.field(v, "ok"); ok {
		return text(engine.KindStatus, line)
	}
	switch v := v.(type) {
	case lua.LString:
		return text(engine.KindBulk, v)
	case lua.LNumber:
		if !(math.Abs(float64(v)) < math.MaxInt64) {
			return engine.Integer(math.MinInt64) // as Redis does on x86
		}
		return engine.Integer(int64(v))
	case lua.LBool:
		if v {
			return engine.Integer(1)
		}
	case *lua.LUserData:
		if s.refuseUnworded(v); s.isLibrary(v) {
			s.refuse("a library cannot be returned")
		}
	case *lua.LTable:
		s.spend(callWork, 0)
		for name, kind := range typedReplies {
			if s.typeOf(v.RawGetString(name)) == kind.String() {
				s.refuse("the types of RESP3 (double, big_number, verbatim_string, map and set) cannot be returned")
			}
		}
		if depth == 0 {
			s.raise("the arrays of a reply may nest %d deep", engine.MaxScriptDepth)
		}
		var items []engine.Reply
		for i := lua.LNumber(1); v.RawGet(i) != lua.LNil; i++ {
			s.spend(2*elementWork, 0)
			items = append(items, s.toReply(v.RawGet(i), depth-1))
		}
		return engine.Array(items...)
	}
	return engine.Nil()
}

// failureReply passes on the error of a command as it is, so that NOFUNDS is still NOFUNDS.
func failureReply(failure lua.LValue) engine.Reply {
	const shownBytes = 1 << 10
	var text lua.LString
	ok := false
	if t, isTable := failure.(*lua.LTable); isTable {
		text, ok = t.RawGetString("err").(lua.LString)
	} else if words, unworded := unwordedError(failure); unworded {
		failure = words
	}
	if !ok && lua.LVCanConvToString(failure) {
		text = lua.LString(strings.TrimLeft(failure.String(), " "))
	} else if !ok {
		text = "the script failed with a " + lua.LString(failure.Type().String())
	}
	if text = text[:min(len(text), shownBytes)]; !ok {
		text = "ERR " + text
	}
	return engine.Error(string(text))
}
