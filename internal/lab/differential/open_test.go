package differential

import (
	"fmt"
	"math"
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

// Where C's library does not give the nearest number, it gives a neighbour, and which one depends on the processor.
func TestPowersAgainstRedis(t *testing.T) {
	demotest.Require(t, "redis-server")
	redis := dial(t, startRedis(t), 2)
	for _, formula := range []string{"(1 + i / 7919) ^ (i % 361)", "(i / 13) ^ (i % 17 / 3 - 2)", "(-i) ^ (i % 4)", "(i * i) ^ 0.5", "2 ^ (i % 2000 - 1000)",
		"math.exp(i / 71 - 30)", "math.log(i / 791)", "math.log(1 + i * 2^-52)", "math.log10(i / 791)", "math.log10(10 ^ (i % 23))"} {
		const count, each = 4000, 100
		differ := 0
		for first := 1; first <= count; first += each {
			source := fmt.Sprintf("local t = {} for i = %d, %d do t[#t + 1] = string.format('%%.17g', %s) end return table.concat(t, ' ')", first, first+each-1, formula)
			if strings.HasPrefix(formula, "2 ^") { // printing those is dear
				source = strings.Replace(source, formula, formula+" / 0.5 ^ (1000 - i % 2000)", 1)
			}
			ours := runAlone(t, source)
			got, want := strings.Fields(ours), strings.Fields(redis.do("EVAL", source, "0").bulk)
			if len(got) != each || len(want) != each {
				t.Fatalf("%s: %.200s", formula, ours)
			}
			for i := range got {
				if got[i] == want[i] {
					continue
				}
				differ++
				a, _ := strconv.ParseFloat(got[i], 64)
				if b, _ := strconv.ParseFloat(want[i], 64); math.Nextafter(a, b) != b {
					t.Fatalf("%s, for %d: %v, and Redis %v", formula, first+i, a, b)
				}
			}
		}
		if t.Logf("%s: %d of %d differ", formula, differ, count); differ > count/200 {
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
		if got := redis.do("EVAL", source, "0"); got.bulk != "true" {
			t.Errorf("%s: %v", source, got)
		}
	}
}
