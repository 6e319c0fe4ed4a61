package script

import (
	"fmt"
	"math"
	"runtime/debug"
	"strings"
	"testing"

	"holdout/internal/engine"
)

// The language itself is compared with Redis's in internal/lab/differential.

const payOrder = `
local balance = redis.call('TRANSFER', KEYS[2], KEYS[3], KEYS[4], ARGV[1])
redis.call('SET', KEYS[1], 'paid')
return balance`

func newBank(t testing.TB) *world {
	w := newWorld(t)
	w.do("OPEN ann 100 => 1", "OPEN shop 0 => 1")
	return w
}

func TestAnOrderIsPaidOnlyIfItsTransferWentThrough(t *testing.T) {
	w := newBank(t)
	w.expect(w.script(payOrder, "order1 t1 ann shop", "70"), "30")
	w.expect(w.script(payOrder, "order1 t1 ann shop", "70"), "30")
	w.expect(w.script(payOrder, "order2 t2 ann shop", "70"), `-NOFUNDS leg 1: account "ann" lacks the amount`)
	w.do(`MGET order1 order2 => ["paid" nil]`, "BALANCE ann shop => [[30 0] [70 0]]", "TRANSFER t1 ann shop 70 => 30")

	// The refusal is final, as it is outside a script, though the money is there now.
	w.do("TRANSFER back shop ann 70 => 0")
	w.expect(w.script(payOrder, "order2 t2 ann shop", "70"), "-NOFUNDS")
}

func TestAScriptThatFailsLeavesNothingBehind(t *testing.T) {
	const start = `redis.call('SET', 'k', 1) redis.call('TRANSFER', 't', 'ann', 'shop', 5) redis.pcall('TRANSFER', 'u', 'ann', 'shop', 500) `
	for ending, want := range map[string]string{
		`error('no')`:                           "-ERR user_script:1: no",
		`return nil + 1`:                        "-ERR user_script:1: attempt to perform arithmetic",
		`redis.call('GET', 'other')`:            `-ERR the script uses "other"`,
		`redis.call('BALANCE', 'other')`:        `-ERR the script uses "other"`,
		`redis.call('CAPTURE', 't')`:            "-NOHOLD",
		`redis.call('WATCH', 'k')`:              "-ERR This Redis command is not allowed",
		`redis.call('EVAL', 'return 1', 0)`:     "-ERR unknown command",
		`cjson.encode({name = '\200'})`:         "-ERR user_script:1: a string in JSON must be UTF-8",
		`cjson.decode('"\200"')`:                "-ERR user_script:1: a string in JSON must be UTF-8",
		`return {{{{{{{1}}}}}}}`:                "-ERR the arrays of a reply",
		`while true do end`:                     "-ERR the script is over its budget",
		`pcall(string.rep, 'x', 1e9) return 1`:  "-ERR the script is over its budget",
		`redis.call('INCRBY', 'k', 2^53 + 1)`:   "-ERR a number of 2^53",
		`redis.call('SET', 'k', {})`:            "-ERR Lua redis lib command arguments",
		`local function f() f() end return f()`: "-ERR user_script:1: stack overflow",
	} {
		w := newBank(t)
		w.expect(w.script(start+ending, "k t u ann shop", ""), want)
		w.do("GET k => nil", "LOOKUP t => nil", "LOOKUP u => nil", "BALANCE ann shop => [[100 0] [0 0]]")
	}
}

func TestOnlyTheRefusalOutlivesAScriptThatItEnds(t *testing.T) {
	w := newBank(t)
	both := w.script(`redis.call('TRANSFER', 't', 'ann', 'shop', 60) redis.call('HOLD', 'u', 'ann', 'shop', 60)`, "t u ann shop", "")
	w.expect(both, "-NOFUNDS")
	w.do("LOOKUP t => nil", "HOLD u ann shop 60 => -NOFUNDS", "BALANCE ann => [[100 0]]")

	// The stores rely on it that nothing writes a settled id again.
	for _, key := range engine.Missing([]engine.Command{both}, w.x) {
		w.fetched[string(key)] = w.stored[string(key)]
	}
	if reply := w.x.Run(both); !strings.HasPrefix(show(reply), "-NOFUNDS") || w.x.Size() > 0 {
		t.Errorf("a repeat gives %s, and %d bytes of effects", show(reply), w.x.Size())
	}
}

func TestAnErrorThatIsReturnedUndoesNothing(t *testing.T) {
	w := newBank(t)
	w.expect(w.script(`local r = redis.pcall('TRANSFER', 't', 'shop', 'ann', 1) redis.call('SET', 'k', 'declined') return r`, "k t ann shop", ""), "-NOFUNDS")
	w.do(`GET k => "declined"`)
}

func TestAScriptNeedNotDeclareTheAccountsOfAHold(t *testing.T) {
	w := newBank(t)
	w.do("HOLD h ann shop 40 => 60")
	w.expect(w.script(`return redis.call('CAPTURE', KEYS[1], 15)`, "h", ""), "15")
	w.do("BALANCE ann shop => [[85 0] [15 0]]")
}

func TestLargeAmountsAreNeverRounded(t *testing.T) {
	w := newBank(t)
	w.do("OPEN rich 9007199254740993 => 1")
	w.expect(w.script(`local all = redis.call('BALANCE', 'rich')[1][1] return {all, redis.call('TRANSFER', 't', 'rich', 'shop', all)}`, "t rich shop", ""),
		`["9007199254740993" 0]`)
}

func TestAReadOnlyScriptCannotWrite(t *testing.T) {
	w := newBank(t)
	for _, command := range []string{`'SET', 'ann', 1`, `'RELEASE', 'ann'`, `'GETEX', 'ann', 'EX', 1`} {
		w.expect(w.must(engine.Script([]byte(`return redis.call(`+command+`)`), words("ann"), nil, true)), "-ERR Write commands are not allowed")
	}
	w.expect(w.must(engine.Script([]byte(`return redis.call('BALANCE', 'ann')`), words("ann"), nil, true)), "[[100 0]]")
}

func TestInATransactionAScriptFailsAloneUnlessItIsOverBudget(t *testing.T) {
	w := newWorld(t)
	count := w.script(`return {{{{{{redis.call('INCR', 'n')}}}}}}`, "n", "")
	w.expect(engine.Transaction([]engine.Command{count, w.script(`redis.call('INCR', 'n') error('no', 0)`, "n", ""), count}, nil), "[[[[[[[1]]]]]] -ERR no [[[[[[2]]]]]]]")
	half := w.script(`for i = 1, 80000 do end`, "", "")
	w.expect(engine.Transaction([]engine.Command{count, half}, nil), "[[[[[[[3]]]]]] nil]")
	w.expect(engine.Transaction([]engine.Command{count, half, half}, nil), "-ERR the script is over its budget")
	w.do(`GET n => "3"`)
}

func TestNothingPassesFromOneRunToTheNext(t *testing.T) {
	w := newWorld(t)
	for _, source := range []string{
		`x = 1`, `redis = 1`, `function f() end`, `redis.call = 1`, `function string.rep() end`, `local a; a, math.pi = 1, 3`,
		`table.insert(string, 1)`, `("").len = 1`, `("").__index.len = 1`, `cjson.null.x = 1`,
		`return _G`, `return os`, `return io`, `return load`, `return require`, `return getfenv`, `return setmetatable`, `return rawset`, `return coroutine`,
	} {
		w.expect(w.script(source, "", ""), "-ERR user_script:1:")
	}
	w.expect(w.script(`KEYS[1] = 'left' return 1`, "", ""), "1")
	w.expect(w.script(`return #KEYS`, "", ""), "0")
}

func TestAStackThatOverflowedIsNoLargerForTheNextRun(t *testing.T) {
	w := newWorld(t)
	for range 250 {
		w.expect(w.script(`pcall(unpack, {}, 1, 6000)`, "", ""), "-ERR registry overflow")
	}
	w.expect(w.script(`return (pcall(function() unpack({}, 1, 4200) end))`, "", ""), "-ERR user_script:1: registry overflow")
}

// A connection that has sent no script lately must not need a second round trip for these.
func TestUsualScriptsFitTheirFirstAllowance(t *testing.T) {
	w := newBank(t)
	const unlock = `if redis.call("GET", KEYS[1]) == ARGV[1] then return redis.call("DEL", KEYS[1]) else return 0 end`
	for round, id := range []string{"first", "second"} { // the first round compiles
		w.do("SET lock 0123456789abcdef0123456789abcdef => OK")
		for _, c := range []engine.Command{w.script(unlock, "lock", "0123456789abcdef0123456789abcdef"), w.script(payOrder, "order "+id+" ann shop", "1")} {
			if reply := w.run(c); reply.Kind != engine.KindInteger || w.attempts != 2-round {
				t.Errorf("%s after %d attempts, in round %d", show(reply), w.attempts, round)
			}
		}
	}
}

func TestAScriptReadsAndWritesTheLongestValue(t *testing.T) {
	w := newWorld(t)
	w.do("SETRANGE a 1048575 x => 1048576")
	w.expect(w.script(`redis.call('SET', KEYS[1], redis.call('GET', KEYS[1])) return 1`, "a", ""), "1")
}

func FuzzRun(f *testing.F) {
	f.Add(payOrder)
	f.Add(`return cjson.encode({string.gsub(string.format('%5s', ARGV[1]), '(%s)%1', '%0'), table.concat({pcall(error)}, 1)})`)
	f.Fuzz(func(t *testing.T, source string) {
		if len(source) <= engine.MaxScriptBytes {
			w := newBank(t)
			if reply := show(w.run(w.script(source, "order t ann shop", "7"))); strings.Contains(reply, "runtime error") && !strings.Contains(source, "runtime") {
				t.Error(reply)
			}
		}
	})
}

func TestAScriptSeesAllItsArguments(t *testing.T) {
	w := newWorld(t)
	w.expect(w.script(`ARGV[#ARGV + 1] = 'more' return {#ARGV, ARGV[30000]}`, "", strings.Repeat("a ", 29999)+"z"), `[30001 "z"]`)
}

// Redis would go on, so a pcall that caught the error would make the script compute something else.
func TestWhatIsLeftOutEndsTheScript(t *testing.T) {
	w := newWorld(t)
	for _, source := range []string{
		`return math.sin`, `return redis.setresp`, `return bit`, `return ('').gfind`, `math.random(2^40)`, `table.insert({1}, 0, 1)`,
		`string.format('%d', 2^63)`, `string.format('%q', '')`, `tonumber(string.rep('1', 801))`, `cjson.encode('\200')`, `cjson.encode({1, ['1'] = 2})`,
	} {
		w.expect(w.script(`pcall(function() `+source+` end) return 1`, "", ""), "-ERR user_script:1:")
	}
	w.expect(w.script(`redis.pcall('SET', 'k', 2^53) return 1`, "k", ""), "-ERR a number of 2^53")
	w.expect(w.script(`local function f(n) return n > 0 and f(n - 1) end pcall(pcall, f, 200) return 1`, "", ""), "-ERR user_script:1: stack overflow")
	w.expect(w.script(`return {math.nosuch == nil, (pcall(cjson.decode, '\200'))}`, "", ""), "[1 nil]")
}

func TestNoScriptCatchesAnErrorThatRedisWouldNotRaise(t *testing.T) {
	w := newWorld(t)
	for _, source := range []string{
		`redis.pcall('GET', 'other')`, `redis.pcall('HGET', 'k', 'f')`, `redis.pcall('SETRANGE', 'k', 2^20, 'x')`, `redis.pcall('GET', ('k'):rep(2000))`,
		`redis.pcall('INCRBYFLOAT', 'k', '1e50')`, `redis.call('SET', 'k', '1e50') redis.pcall('INCRBYFLOAT', 'k', 1)`,
		`unpack({}, 1, 5000)`, `pairs(math)`, `return #redis`, `tostring(1e14)`, `return 'id' .. -100000000000001`, `cjson.encode({2^52})`,
		`cjson.decode('0x10')`, `cjson.decode('{"a": [+1, 007, 1., -inf, NaN]}')`, `cjson.decode('"a\nb"')`, `cjson.decode('[1]\0x')`,
	} {
		w.expect(w.script(`redis.call('SET', 'k', 1) pcall(function() `+source+` end) return 1`, "k", ""), "-ERR")
	}
	w.do("GET k => nil")
	// Redis raises these too.
	for _, source := range []string{
		`redis.call('GET')`, `redis.call()`, `redis.call('INCRBY', 'k', 'x')`, `redis.call('WATCH', 'k')`, `pairs(1)`,
		`cjson.decode('')`, `cjson.decode('2027-01-05')`, `cjson.decode('[1,]')`, `cjson.decode('name')`, `cjson.decode('"\\')`,
	} {
		w.expect(w.script(`return {(pcall(function() `+source+` end)), 1}`, "k", ""), "[nil 1]")
	}
	w.expect(w.script(`return {99999999999999 .. '', string.format('%d', 2^52), cjson.encode('/')}`, "", ""), `["99999999999999" "4503599627370496" "\"\\/\""]`)
}

// The answers are those of Redis 7.0.15.
func TestArithmeticIsRedissToTheLastDigitAndSign(t *testing.T) {
	w := newWorld(t)
	for source, want := range map[string]string{
		`return string.format('%.17g', 1.1 ^ 50)`:                   `"117.39085287969579"`,
		`local n = 0 return tostring(-n) .. n * -1 .. 1 / (n / -2)`: `"-0-0-inf"`,
		`local n = 0 return redis.call('INCRBY', 'k', -n)`:          `-ERR value is not an integer`,
		`pcall(tostring, 0 / 0)`:                                    `-ERR`,
		`return {(pcall(cjson.encode, 0 / 0)), 1}`:                  `[nil 1]`,
	} {
		w.expect(w.script(source, "k", ""), want)
	}
}

// Only the text of such an amount is refused, and never the amount.
func TestAmountsUpTo2To53PassThroughScripts(t *testing.T) {
	for _, amount := range []string{"100000000000000", "100000000000001", "9007199254740991"} {
		w := newWorld(t)
		w.do("OPEN a "+amount+" => 1", "OPEN b 0 => 1")
		w.expect(w.script(`local all = redis.call('BALANCE', 'a')[1][1]
			redis.call('HOLD', 'h', 'a', 'b', all, 'EX', 10)
			redis.call('CAPTURE', 'h', all - 1)
			redis.call('TRANSFER', 't', 'b', 'a', tonumber(ARGV[1]) - 1)
			redis.call('SET', 'k', all)
			return {all, redis.call('GET', 'k'), string.format('%d', all), string.format('%.0f', all), redis.call('INCRBY', 'k', -all)}`, "a b h t k", amount),
			fmt.Sprintf("[%s %[1]q %[1]q %[1]q 0]", amount))
	}
}

// These are refused by Redis too, or are Holdout's own, so a script may catch them.
func TestAScriptCatchesTheRefusalsOfCommandsThatWeHave(t *testing.T) {
	w := newWorld(t)
	for _, args := range []string{
		`'SET', 'k', 1, 'EX', 0`, `'SET', 'k', 1, 'NX', 'XX'`, `'SET', 'k', 1, 'PX', 'x'`, `'PEXPIRE', 'k', 'x'`, `'MSET', 'k', 1, 'k'`, `'GETEX', 'k', 'x'`, `'SETEX', 'k', -1, 1`,
		`'TRANSFER', 't', 'a', 'b', 1`, `'TRANSFER', 't', 'a', 'b', -1`, `'TRANSFER', 't', 'a', 'b', 0.5`, `'TRANSFER', 't', 'a', 'a', 1`, `'TRANSFER', 't', 'a', 'b', 1, 'a'`,
		`'HOLD', 't', 'a', 'b', 1, 'EX', 0`, `'CAPTURE', 't'`, `'RELEASE', 't'`, `'OPEN', 'a', 'x'`,
	} {
		w.expect(w.script(`return {type(redis.pcall(`+args+`).err), [[`+args+`]]}`, "k t a b", ""), `["string" `+fmt.Sprintf("%q", args)+`]`)
	}
}

// The answers are those of Redis 7.0.15.
func TestWhatLuaLeavesOpenIsAsInRedis(t *testing.T) {
	w := newWorld(t)
	for source, want := range map[string]string{
		`for name in pairs({dave = 4, carol = 3, bob = 2, ann = 1}) do return name end`:                   `"ann"`,
		`return cjson.encode({from = 'ann', to = 'bob', amount = 5})`:                                     `"{\"amount\":5,\"to\":\"bob\",\"from\":\"ann\"}"`,
		`return cjson.encode(cjson.decode('{"a":1,"b":2,"c":3,"d":4}'))`:                                  `"{\"a\":1,\"d\":4,\"c\":3,\"b\":2}"`,
		`local t = {1, 2, 3, 4} t[2], t[4] = nil, nil return {#t, #{[1] = 1, [3] = 3}}`:                   `[1 1]`,
		`local n, t = 1, {} local function f() n = n + 1 return 10 end t[n] = f() return {t[2], n + f()}`: `[10 13]`,
		`return redis.pcall('GET').err`:                                                                   `"ERR Wrong number of args calling Redis command from script"`,
	} {
		w.expect(w.script(source, "", ""), want)
	}
}

func TestNoScriptReadsAnErrorThatRedisWouldWordOtherwise(t *testing.T) {
	const catch = `redis.call('SET', 'k', 1) local ok, e = pcall(function() local t return t.x end) `
	w := newWorld(t)
	for _, use := range []string{
		`e`, `{err = e}`, `redis.error_reply(e)`, `tostring(e)`, `'failed: ' .. e`, `e:find('local')`, `string.find(e, 'local')`, `#e`, `e == 'a b'`, `'a b' ~= e`, `e < 'z'`,
		`e == ARGV[1]`, `ARGV[1] == e`, `{[e] = 1}`, `({})[e]`, `cjson.encode({e})`, `redis.pcall('SET', 'k', e)`, `table.concat({e})`, `table.sort({'a', e})`, `('a'):gsub('a', e)`,
	} {
		w.expect(w.script(catch+`local _, v = pcall(function() return `+use+` end) return v`, "k", "word"), "-ERR")
	}
	w.do("GET k => nil")
	w.expect(w.script(catch+`error(e)`, "k", ""), "-ERR user_script:1: attempt to index")
	w.expect(w.script(catch+`redis.log(redis.LOG_WARNING, e) return {type(e), e ~= nil, e ~= 'done', (pcall(assert, ok, e)), select(2, pcall(error, 'mine', 0))}`, "k", ""), `["string" 1 1 nil "mine"]`)
}

func TestAnExactPowerIsNeverRefused(t *testing.T) {
	check := func(base, exponent, want float64) {
		if a, b := plain.pow(base, exponent), fused.pow(base, exponent); a != want || b != want {
			t.Fatalf("%v ^ %v is %v or %v", base, exponent, a, b)
		}
	}
	for base := 2.0; base < 3000; base++ {
		for exponent, want := 0.0, 1.0; want < 1<<53; exponent, want = exponent+1, want*base {
			check(base, exponent, want)
		}
		check(base*base, 0.5, base)
		check(-base, 3, -base*base*base)
	}
	for e := -1074; e < 1024; e++ {
		check(2, float64(e), math.Ldexp(1, e))
	}
	for e := range 23 {
		check(10, float64(e), math.Pow10(e))
	}
}

// The answers are those of Redis 7.0.15 on glibc, with the processor's FMA instructions and without.
func TestAPowerThatLiesAlmostHalfwayBetweenTwoNumbers(t *testing.T) {
	w := newWorld(t)
	w.expect(w.script(`return string.format('%.17g', 1.155 ^ 4)`, "", ""), `"1.7796227006250003"`) // the nearest number ends in 1
	for _, twoWays := range []string{"1.081 ^ 4", "math.pow(1.026, 11)", "10 ^ 126"} {
		w.expect(w.script(`pcall(function() return `+twoWays+` end) return 1`, "", ""), "-ERR user_script:1: a power or logarithm")
	}
}

func TestNamesAndCommentsAreThoseOfLua51(t *testing.T) {
	w := newWorld(t)
	for source, want := range map[string]string{
		"--[= a note\nreturn 1":                        "1",
		"--[==]\nreturn 1 --[=":                        "1",
		"--[=[ it's\n]] goto ]=] return 1":             "1",
		"return {'--[= goto', [[--[= goto]]}":          `["--[= goto" "--[= goto"]`,
		"local goto, gotos = 1, 2 return goto + gotos": "3",
		"for goto = 4, 5 do return goto end":           "4",
		"return cjson.encode({goto = 1})":              `"{\"goto\":1}"`,
		`return cjson.decode('{"goto":7}').goto`:       "7",
		"local t = {} function t:goto(goto) return goto end return t:goto(1) + t['goto'](t, 2)": "3",
		"goto done ::done:: return 1": "-ERR Error compiling script",
	} {
		w.expect(w.script(source, "", ""), want)
	}
}

func TestAFaultOfTheEngineInAScriptIsReportedWithItsStack(t *testing.T) {
	for _, call := range []string{`redis.call('CAPTURE', 'h')`, `redis.pcall('CAPTURE', 'h')`, `pcall(redis.call, 'CAPTURE', 'h') redis.call('CAPTURE', 'h')`} {
		w := newBank(t)
		withoutHold := w.stored["aann"]
		w.do("HOLD h ann shop 5 => 95")
		w.stored["aann"] = withoutHold
		var reports []string
		w.x.Contain(func(fault any) { reports = append(reports, fmt.Sprint(fault, string(debug.Stack()))) })
		w.expect(w.script(`redis.call('SET', 'k', 1) `+call, "k h", ""), "-ERR the command met a fault in the server")
		if len(reports) != 1 || !strings.Contains(reports[0], "is drawn on a hold") || !strings.Contains(reports[0], "money.Apply") {
			t.Errorf("%s is reported as %q", call, reports)
		}
		w.do("GET k => nil", "TRANSFER t ann shop 1 => 99")
	}
}
