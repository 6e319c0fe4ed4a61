package differential

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
)

// sameOrBothFail leaves out the words of an error, which name a script's SHA-1 in Redis.
func sameOrBothFail(a, b reply) bool {
	return same(a, b) || strings.HasPrefix(a.line, "-ERR ") && strings.HasPrefix(b.line, "-ERR ")
}

func compareScripts(t *testing.T, s servers) {
	text, err := os.ReadFile("testdata/scripts.lua")
	if err != nil {
		t.Fatal(err)
	}
	const sha = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db" // of "return 1"
	commands := [][]string{
		{"SCRIPT", "FLUSH"}, {"EVALSHA", sha, "0"}, {"SCRIPT", "LOAD", "return 1"}, {"SCRIPT", "EXISTS", sha, "none"},
		{"EVALSHA", strings.ToUpper(sha), "0"}, {"EVALSHA_RO", sha, "0"}, {"SCRIPT", "LOAD", "return )"}, {"SCRIPT", "KILL"},
		{"MULTI"}, {"EVALSHA", "none", "0"}, {"EVALSHA", sha, "-1"}, {"EVALSHA", sha, "1"}, {"EVALSHA", sha, "x"}, {"EVALSHA", sha, "0"}, {"EXEC"},
		{"EVAL_RO", "return redis.call('SET', KEYS[1], 1)", "1", "script:a"},
	}
	for line := range strings.Lines(string(text)) {
		if line != "\n" && !strings.HasPrefix(line, "--") {
			commands = append(commands, []string{"EVAL", line, "2", "script:a", "script:b", "10", "two words"})
		}
	}
	for _, protocol := range []int{2, 3} {
		compareEach(t, s, protocol, commands)
	}
}

// comparePatterns checks our matcher against Lua's own, on random patterns.
func comparePatterns(t *testing.T, s servers) {
	const source = `local s, p, all = ARGV[1], ARGV[2], {}
		local function try(f, ...) local r = {pcall(f, ...)} return r[1] and r or 'fails' end
		local function each() for a, b in s:gmatch(p) do all[#all + 1] = {a, b} end return all end
		return pcall(string.match, s, p) and {try(string.match, s, p), try(string.match, s, p, -3), try(string.gsub, s, p, '<%1%%>'), try(string.gsub, s, p, string.upper, 2), try(each)}`
	g := &generator{Rand: rand.New(rand.NewPCG(2, 2))}
	draw := func(most int, from ...string) (text string) {
		for range g.IntN(most + 1) {
			text += g.pick(from...)
		}
		return text
	}
	var commands [][]string
	for range 150 * *seeds {
		text := draw(9, "a", "a", "b", "B", "1", " ", "(", ")", "-", "]")
		pattern := draw(5, "a", "a", "b", ".", "*", "+", "-", "?", "(", ")", "(a*)", "(.)", "()", "^", "$", "%", "%1", "%a", "%D", "%s", "%p", "%u",
			"%b()", "%f[%w]", "[a-c]", "[^a%d]", "[]a]", "[a-]", "[", "]")
		commands = append(commands, []string{"EVAL", source, "0", text, pattern})
	}
	compareEach(t, s, 2, commands)
}

// grammar draws programs that cannot fail. A word that starts with $ stands for one of its alternatives, of which the first ends soonest.
var grammar = map[string][]string{
	"$variable": {"a", "b", "c"},
	"$target":   {"$variable", "$variable", "t.x", "t[1]", "t[2]"},
	"$number": {"$target", "$target", "1", "2.5", "-3", "( $number + $number )", "( $number - $number )", "( $number % 7 )", "(- $number )", "#( $number .. $number )",
		"( $test and $number or $number )", "( $any or $number )", "f( $number , $number )", "(({ $number , $number })[2])", "select('#', $any , $list )",
		"(function() $statement return $number end)()"},
	"$any":  {"$number", "nil", "false", "( $any and $any )", "( $any or $any )", "( $test and $any )", "( not $any and $number )"},
	"$test": {"$any", "( $number < $number )", "( $number >= $number )", "( $any == $any )", "( $any ~= $any )", "( not $test )", "( $test or $test )", "( $test and $test )"},
	"$list": {"$number", "f( $number , $number )", "unpack({ $any , 1}, 1, 2)"},
	"$statement": {"$target = $number ;", "$target , $target = $number , $number ;", "$target , $target = f( $number , $number );", "$target = $any or $number ;",
		"local $variable = $number ;", "local a, b = $number , $number ;", "local u, v = $any , $test ; log[#log + 1] = tostring(u) .. tostring(v);",
		"if $test then $statement else $statement end", "for i = 1, 2 do $statement if $test then break end $statement end",
		"for _, $variable in ipairs({ $number , $number }) do $statement end", "repeat $statement until $test or true ;",
		"pcall(function() $statement error() end);", "(function(a, b) $statement $statement t.x = a + b end)( $number , $number );",
		"$variable = ( $any or $number ) and $number ;", "while $test do $statement break end", "$target = #{ $number , $number , x = $number };"},
}

func (g *generator) derive(symbol string, depth int) string {
	alternatives := grammar[symbol]
	if alternatives == nil {
		return symbol
	}
	if depth <= 0 {
		alternatives = alternatives[:1]
	}
	words := strings.Fields(g.pick(alternatives...))
	for i, word := range words {
		words[i] = g.derive(word, depth-1)
	}
	return strings.Join(words, " ")
}

// comparePrograms checks the Lua library's compiler, and what we change in a syntax tree, on random programs.
func comparePrograms(t *testing.T, s servers) {
	g := &generator{Rand: rand.New(rand.NewPCG(3, 3))}
	var commands [][]string
	for range 100 * *seeds {
		source := "local a, b, c, t, log = 1, 2, 3, {4, 5, x = 6}, {} local function f(x, y) return y, x end "
		for range 3 {
			source += g.derive("$statement", 1+g.IntN(4)) + " "
		}
		commands = append(commands, []string{"EVAL", source + "return {a * 2, b * 2, c * 2, t.x * 2, t[1] * 2, t[2] * 2, log}", "0"})
	}
	compareEach(t, s, 2, commands)
}

func compareEach(t *testing.T, s servers, protocol int, commands [][]string) {
	holdout, redis := dial(t, s.gateways["den"], protocol), dial(t, s.redis, protocol)
	for some := range slices.Chunk(commands, 20) {
		got, want := holdout.pipeline(some), redis.pipeline(some)
		for i, args := range some {
			if !sameOrBothFail(got[i], want[i]) {
				t.Errorf("%q:\n got %v\nwant %v", args, got[i], want[i])
			}
		}
	}
}
