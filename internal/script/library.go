package script

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

type functions = map[string]lua.LGFunction

func newSandbox() *sandbox {
	s := &sandbox{Context: context.Background(), null: &lua.LUserData{Metatable: lua.LNil}}
	s.globals = s.tableOf(s.baseLibrary(), nil)
	s.globals.Metatable = s.tableOf(functions{"__index": func(L *lua.LState) int {
		s.refuseIfLacking(L, "_G")
		s.raise("Script attempted to access nonexistent global variable '%s'", L.Get(2))
		return 0
	}}, nil)
	s.unworded = s.tableOf(functions{"__index": func(L *lua.LState) int { s.refuseUnworded(L.Get(1)); return 0 }}, nil)
	s.env = newTable()
	for name, guard := range s.guards() {
		s.env.RawSetString(name, &lua.LFunction{IsG: true, GFunction: guard})
	}
	s.env.Metatable = s.readOnly(s.globals)

	// Libraries are not tables, though type says so, so that no function of tables can change them.
	for name, contents := range map[string]*lua.LTable{
		"string": s.tableOf(s.stringLibrary(), nil),
		"table":  s.tableOf(s.tableLibrary(), nil),
		"math":   s.tableOf(s.mathLibrary(), values{"pi": lua.LNumber(math.Pi), "huge": lua.LNumber(math.Inf(1))}),
		"cjson":  s.tableOf(functions{"encode": s.encodeJSON, "decode": s.decodeJSON}, values{"null": s.null}),
		"redis":  s.tableOf(s.redisLibrary(), logLevels),
	} {
		contents.Metatable = s.tableOf(functions{"__index": func(L *lua.LState) int { s.refuseIfLacking(L, name); return 0 }}, nil)
		metatable := s.readOnly(contents)
		if s.globals.RawSetString(name, &lua.LUserData{Metatable: metatable}); name == "string" {
			s.strings = metatable
		}
	}
	return s
}

// lacking is what the libraries of Redis 7.0 have, and ours do not. None of it may pass for nil.
var lacking = map[string][]string{
	"_G":     strings.Fields("__redis__err__handler _G _VERSION bit cmsgpack collectgarbage coroutine gcinfo getmetatable load loadstring rawequal rawget rawset setmetatable struct"),
	"string": strings.Fields("dump gfind"),
	"table":  strings.Fields("foreach foreachi maxn setn"),
	"math":   strings.Fields("acos asin atan atan2 cos cosh deg frexp ldexp mod rad sin sinh tan tanh"),
	"cjson": strings.Fields(`_NAME _VERSION decode_invalid_numbers decode_max_depth encode_invalid_numbers encode_keep_buffer
		encode_max_depth encode_number_precision encode_sparse_array new`),
	"redis": strings.Fields("REDIS_VERSION REDIS_VERSION_NUM REPL_ALL REPL_AOF REPL_NONE REPL_REPLICA REPL_SLAVE acl_check_cmd breakpoint debug set_repl setresp"),
}

// refuseIfLacking is for the __index of a library.
func (s *sandbox) refuseIfLacking(L *lua.LState, library string) {
	if name, _ := L.Get(2).(lua.LString); slices.Contains(lacking[library], string(name)) {
		s.refuse("Holdout's scripts have no '%s'", strings.TrimPrefix(library+"."+string(name), "_G."))
	}
}

func (s *sandbox) isLibrary(v lua.LValue) bool {
	_, isError := unwordedError(v)
	return v.Type() == lua.LTUserData && v != s.null && !isError
}

// firstTable is the first argument of a built-in function.
func (s *sandbox) firstTable(L *lua.LState) *lua.LTable {
	s.refuseLibrary(L.Get(1))
	return L.CheckTable(1)
}

func (s *sandbox) refuseLibrary(v lua.LValue) {
	if s.isLibrary(v) {
		s.refuse("a library cannot be used as a table")
	}
}

func (s *sandbox) typeOf(v lua.LValue) string {
	if s.isLibrary(v) {
		return "table"
	} else if _, ok := unwordedError(v); ok {
		return "string"
	}
	return v.Type().String()
}

type values = map[string]lua.LValue

func newTable() *lua.LTable { return (*lua.LState)(nil).CreateTable(0, 0) }

func (s *sandbox) builtIn(f lua.LGFunction) *lua.LFunction {
	return &lua.LFunction{IsG: true, GFunction: func(L *lua.LState) int {
		s.spend(callWork+L.GetTop(), 0)
		return f(L)
	}}
}

func (s *sandbox) tableOf(all functions, constants values) *lua.LTable {
	t := newTable()
	for name, f := range all {
		t.RawSetString(name, s.builtIn(f))
	}
	for name, v := range constants {
		t.RawSetString(name, v)
	}
	return t
}

// readOnly is a metatable that shows the contents.
func (s *sandbox) readOnly(contents *lua.LTable) *lua.LTable {
	return s.tableOf(functions{"__newindex": func(*lua.LState) int {
		s.raise("Attempt to modify a readonly table")
		return 0
	}}, values{"__index": contents})
}

func (s *sandbox) baseLibrary() functions {
	next, nextIndex := s.builtIn(s.next), s.builtIn(func(L *lua.LState) int {
		i := lua.LNumber(s.intAt(L, 2) + 1)
		if v := s.firstTable(L).RawGet(i); v != lua.LNil {
			return push(L, i, v)
		}
		return 0
	})
	return functions{
		"assert":   s.assert,
		"error":    s.error,
		"pcall":    s.pcall,
		"xpcall":   s.xpcall,
		"next":     s.next,
		"pairs":    func(L *lua.LState) int { return push(L, next, s.firstTable(L), lua.LNil) },
		"ipairs":   func(L *lua.LState) int { return push(L, nextIndex, s.firstTable(L), lua.LNumber(0)) },
		"select":   s.selectValues,
		"unpack":   s.unpack,
		"tonumber": s.tonumber,
		"tostring": s.tostring,
		"type":     func(L *lua.LState) int { return push(L, lua.LString(s.typeOf(L.CheckAny(1)))) },
	}
}

func (s *sandbox) assert(L *lua.LState) int {
	if !lua.LVAsBool(L.CheckAny(1)) {
		text := "assertion failed!"
		if _, again := unwordedError(L.Get(2)); again {
			s.throw(L, L.Get(2))
		} else if L.Get(2) != lua.LNil {
			text = s.stringAt(L, 2)
		}
		s.spend(len(text)/shortBytes, 0)
		s.fail(L, cString(text), 1)
	}
	return L.GetTop()
}

func (s *sandbox) error(L *lua.LState) int {
	level := s.intAt(L, 2, 1)
	if _, again := unwordedError(L.Get(1)); level > 0 && !again {
		if text, ok := s.toString(L.Get(1)); ok {
			s.fail(L, text, level)
		}
	}
	s.throw(L, L.Get(1))
	return 0
}

// fail raises a text, after the place in the script of the caller at a level, if that has one.
func (s *sandbox) fail(L *lua.LState, text string, level int) {
	s.spend(len(text)/2+min(level, maxCallDepth), 0)
	line := lineAt(L, level)
	if line > 0 {
		text = fmt.Sprintf("%s:%d: %s", chunkName, line, text)
	}
	// Redis sees no level for a tail call, and does see those beyond a pcall.
	if lines := s.program.lines; level > 2 || level == 2 && (lineAt(L, 1) == 0 || lines.tailCalls[line]) || lines.spread[line] {
		L.Error(lua.LString(text), 0)
	}
	s.throw(L, lua.LString(text))
}

// lineAt is where the caller at a level is, or zero if that is no function of the script's.
func lineAt(L *lua.LState, level int) int {
	line, _ := strconv.Atoi(strings.Trim(strings.TrimPrefix(L.Where(level), chunkName), ":"))
	return line
}

// pcall gives the text of a command's error, as Redis's does.
func (s *sandbox) pcall(L *lua.LState) int {
	L.CheckAny(1)
	results, failure := s.attempt(arguments(L, 1))
	if failure == nil {
		return push(L, lua.LTrue) + push(L, results...)
	}
	if t, ok := failure.(*lua.LTable); ok {
		if kind := s.typeOf(t.RawGetString("err")); kind == "string" || kind == "number" {
			failure = t.RawGetString("err")
		}
	}
	return push(L, lua.LFalse, failure)
}

func (s *sandbox) xpcall(L *lua.LState) int {
	handler := L.CheckAny(2)
	if handler.Type() != lua.LTFunction {
		s.refuse("bad argument #2 to 'xpcall' (function expected)")
	}
	results, failure := s.attempt([]lua.LValue{L.Get(1)})
	if failure == nil {
		return push(L, lua.LTrue) + push(L, results...)
	}
	if results, failure = s.attempt([]lua.LValue{handler, failure}); failure != nil {
		s.doomed = true // Redis would call the handler again and again
		L.Error(failure, 0)
	}
	return push(L, lua.LFalse, append(results, lua.LNil)[0])
}

// call gives the first result of a function of the script's.
func call(L *lua.LState, f lua.LValue, args ...lua.LValue) lua.LValue {
	L.Push(f)
	L.Call(push(L, args...), 1)
	defer L.Pop(1)
	return L.Get(-1)
}

func (s *sandbox) next(L *lua.LState) int {
	if key, value := s.after(s.firstTable(L), L.Get(2)); key != lua.LNil {
		return push(L, key, value)
	}
	return push(L, lua.LNil)
}

func (s *sandbox) selectValues(L *lua.LState) int {
	count := L.GetTop() - 1
	if text, _ := L.Get(1).(lua.LString); strings.HasPrefix(string(text), "#") {
		return push(L, lua.LNumber(count))
	}
	first := s.intAt(L, 1)
	if first < 0 {
		first += count + 1
	}
	if first < 1 {
		L.ArgError(1, "index out of range")
	}
	return max(count-first+1, 0)
}

func (s *sandbox) unpack(L *lua.LState) int {
	t := s.firstTable(L)
	all := s.elements(t, s.intAt(L, 2, 1), s.intAt(L, 3, s.length(t)))
	L.SetTop(0)
	push(L, all...)
	return s.guardValues(L)
}

func (s *sandbox) elements(t *lua.LTable, first, last int) []lua.LValue {
	s.spend(stepWork*max(last-first+1, 0), 0)
	all := make([]lua.LValue, max(last-first+1, 0))
	for i := range all {
		all[i] = t.RawGet(lua.LNumber(first + i))
	}
	return all
}

func (s *sandbox) tonumber(L *lua.LState) int {
	if base := s.intAt(L, 2, 10); base != 10 {
		if base < 2 || base > 36 {
			L.ArgError(2, "base out of range")
		}
		text := s.stringAt(L, 1)
		s.spend(2*len(text), 0)
		if n, ok := parseUnsigned(text, base); ok {
			return push(L, lua.LNumber(n))
		}
	} else if n, ok := s.toNumber(L.CheckAny(1)); ok {
		return push(L, lua.LNumber(n))
	}
	return push(L, lua.LNil)
}

// address numbers the tables and functions of a run in place of their addresses, which differ as those would.
func (s *sandbox) address(v lua.LValue) int {
	if s.spend(stepWork, 0); s.addresses[v] == 0 {
		if s.spend(fieldWork, 0); s.addresses == nil {
			s.addresses = map[lua.LValue]int{}
		}
		s.addresses[v] = len(s.addresses) + 1
	}
	return s.addresses[v]
}

func (s *sandbox) tostring(L *lua.LState) int {
	v := L.CheckAny(1)
	text, ok := s.toString(v)
	switch {
	case ok:
	case v == lua.LNil || v.Type() == lua.LTBool:
		text = v.String()
	case v == s.null:
		text = "userdata: (nil)"
	default:
		s.spend(tableWork, 0)
		text = fmt.Sprintf("%s: 0x%012x", s.typeOf(v), s.address(v))
	}
	return push(L, lua.LString(text))
}

func (s *sandbox) tableLibrary() functions {
	return functions{
		"getn":   func(L *lua.LState) int { return push(L, lua.LNumber(s.length(s.firstTable(L)))) },
		"insert": s.insert,
		"remove": s.remove,
		"sort":   s.sort,
		"concat": func(L *lua.LState) int {
			t, separator := s.firstTable(L), ""
			if L.Get(2) != lua.LNil {
				separator = s.stringAt(L, 2)
			}
			return push(L, s.join(s.elements(t, s.intAt(L, 3, 1), s.intAt(L, 4, s.length(t))), separator))
		},
	}
}

func (s *sandbox) insert(L *lua.LState) int {
	t, value := s.firstTable(L), L.CheckAny(max(L.GetTop(), 2))
	end := s.length(t) + 1
	place := end
	if L.GetTop() > 3 {
		s.raise("wrong number of arguments to 'insert'")
	} else if L.GetTop() == 3 {
		place = s.intAt(L, 2)
	}
	if place < 1 {
		s.refuse("bad argument #2 to 'insert' (a list begins at 1)")
	}
	s.spend(2*max(end-place, 0), 0)
	for i := end; i > place; i-- {
		s.move(t, i-1, i)
	}
	s.store(t, lua.LNumber(place), value)
	return 0
}

func (s *sandbox) remove(L *lua.LState) int {
	t := s.firstTable(L)
	last := s.length(t)
	place := s.intAt(L, 2, last)
	if place < 1 || place > last {
		return 0
	}
	s.spend(2*(last-place), 0)
	removed := item(t, place)
	for i := place; i < last; i++ {
		s.move(t, i+1, i)
	}
	s.store(t, lua.LNumber(last), lua.LNil)
	return push(L, removed)
}

func (s *sandbox) mathLibrary() functions {
	all := functions{"random": s.randomNumber}
	number := func(L *lua.LState, n float64) int { return push(L, lua.LNumber(n)) }
	for name, f := range map[string]func(float64) float64{"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": math.Sqrt} {
		all[name] = func(L *lua.LState) int { return number(L, f(s.numberAt(L, 1))) }
	}
	for name, f := range map[string]func(processor, float64) float64{"exp": processor.exp, "log": processor.log, "log10": processor.log10} {
		all[name] = func(L *lua.LState) int {
			n := s.numberAt(L, 1)
			return number(L, s.certain(func(p processor) float64 { return f(p, n) }))
		}
	}
	for name, sign := range map[string]float64{"max": 1, "min": -1} {
		all[name] = func(L *lua.LState) int {
			n := s.numberAt(L, 1)
			for i := 2; i <= L.GetTop(); i++ {
				if next := s.numberAt(L, i); sign*next > sign*n { // so a later NaN is passed over, as in Lua
					n = next
				}
			}
			return number(L, n)
		}
	}
	maps.Copy(all, functions{
		"pow": func(L *lua.LState) int { return number(L, s.power(s.numberAt(L, 1), s.numberAt(L, 2))) },
		"fmod": func(L *lua.LState) int {
			a, b := s.numberAt(L, 1), s.numberAt(L, 2)
			s.spend(stepWork*(exponent(a)+exponent(b)), 0)
			return number(L, math.Mod(a, b))
		},
		"modf": func(L *lua.LState) int {
			whole, fraction := math.Modf(s.numberAt(L, 1))
			if math.IsInf(whole, 0) {
				fraction = math.Copysign(0, whole)
			}
			return number(L, whole) + number(L, fraction)
		},
		"randomseed": func(L *lua.LState) int {
			s.random = uint64(uint32(s.intAt(L, 1)))<<16 | 0x330e
			return 0
		},
	})
	return all
}

// exponent is the size of a number's binary exponent, which is what exact division and printing take time for.
func exponent(n float64) int {
	_, e := math.Frexp(n)
	return max(e, -e)
}

// randomNumber is Redis's, on lrand48, so that a seed gives the same numbers.
func (s *sandbox) randomNumber(L *lua.LState) int {
	if L.GetTop() > 2 {
		s.raise("wrong number of arguments")
	}
	s.random = (s.random*0x5deece66d + 0xb) % (1 << 48)
	fraction := float64(s.random>>17%math.MaxInt32) / math.MaxInt32
	if L.GetTop() == 0 {
		return push(L, lua.LNumber(fraction))
	}
	low, high := 1, s.intAt(L, L.GetTop())
	if L.GetTop() > 1 {
		low = s.intAt(L, 1)
	}
	if low > high {
		L.ArgError(L.GetTop(), "interval is empty")
	}
	if high-low >= math.MaxInt32 {
		s.refuse("the interval of 'random' is too wide")
	}
	return push(L, lua.LNumber(low+int(fraction*float64(high-low+1))))
}
