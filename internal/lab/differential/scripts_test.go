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
	return same(a, b) || strings.HasPrefix(a.Line, "-ERR ") && strings.HasPrefix(b.Line, "-ERR ")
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
	commands = append(commands, append([]string{"EVAL", "return {#ARGV, ARGV[#ARGV]}", "0"}, strings.Fields(strings.Repeat("a ", 29999)+"z")...))
	for _, protocol := range []int{2, 3} {
		compareEach(t, s, protocol, commands)
	}
}

// compareCorners is for what Holdout may refuse. It must never give another answer.
func compareCorners(t *testing.T, s servers) {
	text, err := os.ReadFile("testdata/corners.lua")
	if err != nil {
		t.Fatal(err)
	}
	holdout, redis := dial(t, s.gateways["den"], 2), dial(t, s.redis, 2)
	for line := range strings.Lines(string(text)) {
		if got, want := holdout.do("EVAL", line, "0"), redis.do("EVAL", line, "0"); !same(got, want) && !strings.HasPrefix(got.Line, "-ERR ") {
			t.Errorf("%s got %v\nwant %v", line, got, want)
		}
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

func compareEach(t *testing.T, s servers, protocol int, commands [][]string) {
	holdout, redis := dial(t, s.gateways["den"], protocol), dial(t, s.redis, protocol)
	for some := range slices.Chunk(commands, 20) {
		got, want := holdout.pipeline(some), redis.pipeline(some)
		for i, args := range some {
			if !sameOrBothFail(got[i], want[i]) {
				t.Errorf("%.300q:\n got %v\nwant %v", args, got[i], want[i])
			}
		}
	}
}
