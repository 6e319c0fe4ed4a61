package differential

import (
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/lab/demotest"
	"holdout/internal/script"
)

func runAlone(t *testing.T, source string) string {
	x := engine.NewExecutor(engine.Records{}, engine.Entry{}, time.Hour, keyhash.Secret{})
	x.Interpret(script.NewInterpreter())
	c, err := engine.Script([]byte(source), nil, nil, false)
	if err != nil {
		t.Fatal(err)
	}
	return string(x.Run(c).Text)
}

// glibc's result can depend on the processor. A script gets the result of both kinds, or an error if they differ.
// A Redis with another C library, or on another kind of processor, may give a neighbour for one result in 200.
func TestPowersAgainstRedis(t *testing.T) {
	demotest.Require(t, "redis-server")
	library, _ := exec.Command("getconf", "GNU_LIBC_VERSION").Output()
	followed := runtime.GOARCH == "amd64" && string(library) == "glibc 2.36\n"
	t.Logf("Redis has the C library that we follow: %v", followed)
	usual := dial(t, startRedis(t), 2)
	t.Setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4")
	withoutFMA := dial(t, startRedis(t), 2)
	for _, formula := range []string{"(1 + i / 7919) ^ (i % 361)", "(i / 13) ^ (i % 17 / 3 - 2)", "(-i) ^ (i % 4)", "(i * i) ^ 0.5", "2 ^ (i % 2000 - 1000) / 0.5 ^ (1000 - i % 2000)",
		"math.exp(i / 71 - 30)", "math.log(i / 791)", "math.log(1 + i * 2^-52)", "math.log10(i / 791)", "math.log10(10 ^ (i % 23))",
		"math.exp(-700 - i / 88) * 2^1000", "math.exp(700 + i / 400) / 2^1000", "math.log(i * 5e-324)"} {
		const count, each = 4000, 100
		refused, neighbours := 0, 0
		agree := func(got, want string) bool {
			return got == want || !followed && slices.EqualFunc(strings.Fields(got), strings.Fields(want), func(got, want string) bool {
				if got == want {
					return true
				}
				neighbours++
				a, _ := strconv.ParseFloat(got, 64)
				b, _ := strconv.ParseFloat(want, 64)
				return a != b && math.Nextafter(a, b) == b && neighbours <= 2*count/200 // for both servers
			})
		}
		var compare func(first, last int)
		compare = func(first, last int) {
			source := fmt.Sprintf("local t = {} for i = %d, %d do t[#t + 1] = string.format('%%.17g', %s) end return table.concat(t, ' ')", first, last, formula)
			switch got := runAlone(t, source); {
			case !strings.Contains(got, "as its processor has it"):
				if a, b := usual.do("EVAL", source, "0").Bulk, withoutFMA.do("EVAL", source, "0").Bulk; !agree(got, a) || !agree(got, b) {
					t.Fatalf("%s, from %d:\n got %s\nwant %s\n and %s", formula, first, got, a, b)
				}
			case first == last:
				refused++
			default:
				compare(first, (first+last)/2)
				compare((first+last)/2+1, last)
			}
		}
		for first := 1; first <= count; first += each {
			compare(first, first+each-1)
		}
		if t.Logf("%s: %d of %d are refused", formula, refused, count); refused > count/400 {
			t.Fail()
		}
	}
}

// So the order of pairs and of the keys in JSON, and the length of a list with gaps, follow from how a table was filled.
func TestRedisItselfTreatsEqualTablesDifferently(t *testing.T) {
	demotest.Require(t, "redis-server")
	redis := dial(t, startRedis(t), 2)
	for _, source := range []string{
		"return tostring(cjson.encode({c = 1, b = 1, a = 1, d = 1, e = 1, f = 1}) ~= cjson.encode({f = 1, e = 1, d = 1, a = 1, b = 1, c = 1}) or" +
			" cjson.encode({a = 1, e = 1, i = 1}) ~= cjson.encode({i = 1, e = 1, a = 1}))",
		"local function order(t) local s = '' for k in pairs(t) do s = s .. k end return s end " +
			"local t = {} for i = 1, 99 do t['x' .. i] = 1 end t.a, t.b, t.c, t.d = 1, 1, 1, 1 for i = 1, 99 do t['x' .. i] = nil end " +
			"return tostring(order(t) ~= order({a = 1, b = 1, c = 1, d = 1}) or order({a = 1, e = 1, i = 1}) ~= order({i = 1, e = 1, a = 1}))",
		"return tostring(#{1, nil, 3} ~= #{[1] = 1, [3] = 3})",
	} {
		if got := redis.do("EVAL", source, "0"); got.Bulk != "true" {
			t.Errorf("%s: %v", source, got)
		}
	}
}
