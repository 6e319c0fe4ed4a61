package script

import (
	"cmp"
	"fmt"
	"runtime"
	"sort"
	"strings"
	"testing"

	"holdout/internal/engine"
)

func numbered(count int, format, separator string) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(parts, separator)
}

func forever(setup, body string) string { return setup + " while true do " + body + " end" }

const (
	long  = `local s, z = string.rep('1', 100000), string.rep('1', 100000) local t = {[s] = 1}`
	array = `local t = {} for i = 1, 3000 do t[i] = i end`
	deep  = `local function deep(n, f) if n == 0 then f() else deep(n - 1, f) end end`
)

// attacks each try to get much time or memory out of few steps. Add one for each new guard or built-in function.
var attacks = map[string]string{
	"loop":           forever("", ""),
	"arithmetic":     forever("local n = 1e-320", "n = n ^ 1.0000001"),
	"modulo":         forever("local a, b = 1e308, 3e-308", "local n = a % b"),
	"fmod":           forever("", "math.fmod(1e308, 3e-308)"),
	"doubling":       forever("local s = 'x'", "s = s .. s"),
	"wide concat":    forever(long, "local x = s"+strings.Repeat("..s", 150)),
	"number concat":  forever("local n = 1/3", "local x = n"+strings.Repeat("..n", 50)),
	"rep":            `return string.rep(string.rep('x', 1e6), 1e18)`,
	"rep nothing":    forever("", "string.rep('', 1e9)"),
	"compare":        forever(long, "local x = s < z"),
	"equal":          forever(long, "local x = s == z"),
	"long key":       forever(long+" for i = 1, 20 do t['k' .. i] = 1 end", "local x = t[z]"),
	"long key pairs": forever(long, "next(t)"),
	"long number":    forever(long, "pcall(function() return s + 1 end)"),
	"slow number":    forever("local s = '2.2250738585072011e-308'", "local n = s + 1"),
	"upper":          forever(long, "s:upper()"),
	"byte":           forever(long, "s:byte(1, 4000)"),
	"format":         forever("", "string.format('%99.99f', 1e308)"),
	"format string":  forever(long, "string.format('%99s%s', s, s)"),
	"format widths":  forever("local f = string.rep('%99.99d', 5)", "f:format(1, 2, 3, 4, 5)"),
	"format percent": forever("local f = string.rep('%%', 500)", "f:format()"),
	"backtracking":   `return string.rep('a', 100):find(string.rep('a*', 30) .. 'b')`,
	"captures":       `return string.rep('a', 100):find(string.rep('(a-)', 30) .. 'b')`,
	"long set":       long + ` return s:find('[' .. string.rep('%a', 2000) .. ']')`,
	"balanced":       `return string.rep('(', 100000):find('%b()')`,
	"backreference":  long + ` return s:find('(.*)%1x')`,
	"plain find":     forever(`local s, p = string.rep('a', 10000), string.rep('a', 40) .. 'b'`, "s:find(p, 1, true)"),
	"gsub":           long + ` return s:gsub('', s)`,
	"gsub template":  long + ` return s:gsub('.+', string.rep('%0', 1000))`,
	"gmatch":         forever(long, "for c in s:gmatch('') do end"),
	"tables":         forever("local all", "all = {all}"),
	"small maps":     forever("", "local t = {} t.a = 1"),
	"small arrays":   forever("", "local t = {} t[1] = 1"),
	"growing map":    forever("local t, n = {}, 0.5", "n = n + 1 t[n] = n"),
	"gap":            forever("", "local t = {} t[16000] = 1"),
	"gap in braces":  forever("", "local t = {[16000] = 1}"),
	"gap by insert":  forever("", "table.insert({}, 16000, 1)"),
	"trailing nils":  forever("local t = {} t[16000] = 1 t[16000] = nil", "local n = #t"),
	"unpacked nils":  forever("local t = {unpack({}, 1, 4000)}", "local n = #t"),
	"deleted keys":   forever("local t = {} for i = 1, 1000 do t[-i] = 1 t[-i] = nil end t.a = 1", "next(t)"),
	"insert":         forever(array, "table.insert(t, 1, 1)"),
	"sort":           forever(array, "table.sort(t)"),
	"table.concat":   long + " " + array + " return table.concat(t, s)",
	"unpack":         `return unpack({}, -1e9, 1e9)`,
	"varargs":        array + " local function f(...) " + forever("", "select('#', ...)") + " end f(unpack(t, 1, 1000))",
	"returns":        forever(array+" local function f(n) if n == 0 then return unpack(t) end return 1, f(n - 1) end", "f(100)"),
	"registers":      forever("", "local "+numbered(190, "a%d", ",")),
	"closures":       "local " + numbered(100, "a%d", ",") + forever("", "local f = function() return "+numbered(90, "a%d", ",")+" end"),
	"open variables": "local function f(n) local " + numbered(50, "a%d", ",") + " local g = function() return " + numbered(50, "a%d", ",") + " end if n > 0 then f(n - 1) else local h = function() end " + forever("", "h()") + " end end f(15)",
	"overflows":      forever("", "pcall(unpack, {}, 1, 4100)"),
	"errors":         forever("", "pcall(error)"),
	"deep errors":    forever(deep, "pcall(deep, 120, error)"),
	"long errors":    forever(long, "pcall(error, s)"),
	"pcall":          forever("local f = function() end", "pcall(f)"),
	"sha1":           forever(long, "redis.sha1hex(s)"),
	"json bomb":      `local t = {} for i = 1, 50 do t = {t, t} end return cjson.encode(t)`,
	"json escapes":   forever(`local s = string.rep('\0', 10000)`, "cjson.encode(s)"),
	"json decode":    forever(`local s = '[' .. string.rep('{},', 1000) .. '1]'`, "cjson.decode(s)"),
	"json nesting":   forever(`local s = string.rep('[', 5000) .. string.rep(']', 5000)`, "pcall(cjson.decode, s)"),
	"reply bomb":     array + ` local u = {} for i = 1, 1000 do u[i] = t end return u`,
	"reply of texts": long + ` for i = 1, 1000 do t[i] = s end return t`,
	"set":            forever("", "redis.call('SET', 'k', 'v')"),
	"append":         forever("redis.call('SETRANGE', 'k', 100000, 'v')", "redis.call('APPEND', 'k', 'v')"),
	"padding":        forever("", "redis.call('SETRANGE', 'k', 500000, 'v') redis.call('DEL', 'k')"),
	"float":          forever("", "redis.call('INCRBYFLOAT', 'k', '1.23456789012345678901234567890e-30')"),
	"slow float":     forever("", "redis.call('INCRBYFLOAT', 'k', '2.2250738585072011e-308')"),
	"arg":            forever("local function f(...) end", strings.Repeat("f() ", 50)),
	"long arg":       forever(array+" local function f(...) end", "f(unpack(t, 1, 1000))"),
	"addresses":      forever("", "tostring({})"),
	"long fraction":  forever("local s = '2.' .. string.rep('2', 780) .. 'e-308'", "local n = s + 1"),
	"no number":      forever(long+" s = s .. 'x'", "tonumber(s)"),
	"long base":      forever(long, "tonumber(s, 16)"),
	"long pattern":   forever(long, "string.find('', s)"),
	"lacking":        forever("", "local f = math.nosuch"),
	"error levels":   forever(deep, "pcall(deep, 120, function() error('', 1e9) end)"),
	"bad command":    forever(long, "redis.pcall('NOSUCH', s, s)"),
	"powers":         forever("local x = 1.1", "local y = x ^ x ^ x ^ x"),
	"wrong arity":    forever(long, "redis.pcall('GET', s, s)"),
	"collisions":     forever("local t, n = {}, 1", "n = n + 1 t[2^52 + n * 2^32 - n] = 1"),
	"rehashing":      forever(array+" local n = 0", "n = n - 1 t[n] = 1 t[n] = nil"),
	"placed nils":    forever("local t, n = {}, 0", "n = n - 1 t[n] = nil"),
	"long misses":    forever(long, "t[s] = nil t[z] = 1"),
	"constructors":   forever("", "local t = {"+strings.Repeat("nil,", 1000)+"}"),
	"remove":         forever(array, "table.insert(t, table.remove(t, 1))"),
	"refusals":       forever("", "redis.pcall('TRANSFER', 'k', 'a', 'b', 1)"),
}

func TestEveryAttackEndsAtTheBudgetWithLittleMemory(t *testing.T) {
	const mostBytes = 48 << 20                                                                      // in all its attempts, and nearly all of it garbage at once
	sooner := map[string]string{"overflows": "registry overflow", "bad command": "unknown command"} // no pcall catches these
	for name, source := range attacks {
		w := newWorld(t)
		c := w.script(source, "k a b", "")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply := show(w.run(c))
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !strings.Contains(reply, cmp.Or(sooner[name], "over its budget")) || allocated > mostBytes {
			t.Errorf("%s: %.100s, after allocating %d MiB", name, reply, allocated>>20)
		}
	}
}

// The compiler gives each function 17 KiB of room.
func TestAFullCacheOfProgramsStaysSmall(t *testing.T) {
	const programs, mostPerByte = 4, 50
	for name, source := range map[string]string{
		"functions": "local t={" + strings.Repeat("{"+strings.Repeat("function()end,", 230)+"},", 5) + "}",
		"guards":    "local a;" + strings.Repeat("a=#a%-a;", 560),
		"tables":    "local f;" + strings.Repeat("f{}{}{}{}{}{}{}{}{}{}", 150),
	} {
		var cache Cache
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		for i := range programs {
			program, err := Compile([]byte(source))
			if err != nil {
				t.Fatal(name, err)
			}
			cache.Put(fmt.Sprint(i), program)
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		if kept := int(after.HeapAlloc) - int(before.HeapAlloc); kept > mostPerByte*cache.bytes {
			t.Errorf("%s: a cache that counts %d bytes keeps %d", name, cache.bytes, kept)
		}
	}
}

// BenchmarkAttacks shows for how long one script can hold the executor.
func BenchmarkAttacks(b *testing.B) {
	for name, source := range attacks {
		b.Run(name, func(b *testing.B) {
			w := newWorld(b)
			repeat(b, w, w.script(source, "k a b", ""))
		})
	}
}

// repeat runs a script at the highest limit, on data that never changes.
func repeat(b *testing.B, w *world, c engine.Command) {
	for _, key := range engine.Missing([]engine.Command{c}, w.x) {
		w.fetched[string(key)] = w.stored[string(key)]
	}
	for b.ReportAllocs(); b.Loop(); {
		w.x.Run(c)
		w.x.Finish()
	}
}

func BenchmarkPayOrder(b *testing.B) {
	w := newBank(b)
	repeat(b, w, w.script(payOrder, "order t ann shop", "1"))
}

// BenchmarkCompile shows the time for each byte of CompileCost.
func BenchmarkCompile(b *testing.B) {
	fill := func(start, piece string) string { // as long as will compile
		longest := func(n int) bool { _, err := Compile([]byte(start + strings.Repeat(piece, n+1))); return err != nil }
		return start + strings.Repeat(piece, sort.Search(engine.MaxScriptBytes, longest))
	}
	for name, source := range map[string]string{
		"usual":     payOrder,
		"constants": fill("f{"+numbered(250, "%d", ",")+"}", "a=a+a;"),
		"tables":    fill("", "f{}{}{}{}{}{}{}{}{}{}"),
		"functions": fill("local "+numbered(190, "a%d", ",")+";", "f(function()end)"),
		"folding":   fill("", "a="+strings.Repeat("1+", 90)+"a;"),
		"logic":     fill("", "a="+strings.Repeat("a or ", 90)+"a;"),
		"escapes":   fill(`f"\n"`, "--\n"),
		"nesting":   strings.Repeat("f{", engine.MaxScriptBytes/2),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Compile([]byte(source))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*CompileCost([]byte(source))), "ns/cost")
		})
	}
}
