package differential

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// templates are the commands to draw from. A word in lower case stands for a random one of its kind.
var templates = []string{
	"GET key", "GET key", "MGET key key key", "EXISTS key key", "STRLEN key", "TYPE key", "TTL key", "PTTL key",
	"SET key value", "SET key value", "SET key value option", "SET key value option option", "SET key value option option option",
	"SETNX key value", "MSET key value key value", "MSETNX key value key value",
	"GETDEL key", "DEL key", "DEL key key key",
	"INCR key", "DECR key", "INCRBY key number", "DECRBY key number",
	"EXPIRE key seconds", "PEXPIRE key millis", "EXPIRE key seconds condition", "PEXPIRE key millis condition condition", "PERSIST key",
	"SETEX key seconds value", "PSETEX key millis value", "GETSET key value", "GETEX key", "GETEX key option", "GETEX key option option", "GETEX key PERSIST",
	"APPEND key value", "SETRANGE key offset value", "GETRANGE key offset offset", "GETRANGE key number number", "SUBSTR key offset offset",
	"INCRBYFLOAT floatKey float", "INCRBYFLOAT floatKey float", "SET floatKey float", "SET floatKey value", "DEL floatKey",
	"EXPIREAT key unixSeconds", "PEXPIREAT key unixMillis condition", "EXPIRETIME key", "PEXPIRETIME key",
	"UNLINK key key", "TOUCH key key", "RENAME key key", "RENAMENX key key", "COPY key key", "COPY key key REPLACE", "COPY key key DB 0", "COPY key key DB number",
	"EVAL script 2 key key value", "EVAL script 2 key key value",
	"WATCH key", "WATCH key key", "UNWATCH", "MULTI", "EXEC", "DISCARD",
	"PING", "PING value", "ECHO value", "SELECT 0",
}

var (
	keyNames   = []string{"a", "b", "c", "d", "", "\x00\xff\r\n"}
	notNumbers = []string{"", "x", "1.5", " 1", "+1", "01", "-0", "9223372036854775808"}
	numbers    = []string{"0", "1", "-1", "7", "-30", "9223372036854775807", "-9223372036854775808", "9223372036854775800"}
	texts      = []string{"hello", "line\r\nbreak", "\x00\xfe", strings.Repeat("long", 5000)}
	offsets    = []string{"0", "0", "1", "2", "5", "40", "-1", "-2", "-7", "-100", "x"}
	floats     = []string{"0.1", "-0.1", "1.5", "10.50", "5.0e3", "-1e-3", "1e20", "3.", ".25", "1e-30", "0x10", "inf", "nan", "1_0", "1 ", "1e"}
	// keyScripts never fail, since Redis keeps what a failed script has written.
	keyScripts = []string{
		"if #ARGV > 0 and #KEYS > 0 and redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end return 0",
		"return #KEYS > 1 and {redis.pcall('APPEND', KEYS[1], 7), redis.call('MGET', unpack(KEYS)), redis.pcall('RENAME', KEYS[1], KEYS[2])}",
		"return #ARGV > 0 and redis.pcall('SET', KEYS[2], ARGV[1], 'NX')",
	}
	// pastLifetimes are those that delete a key at once, or that overflow.
	pastLifetimes = []string{"0", "-1", "-9223372036854775808", "9223372036854775807"}
)

// lifetimeStep, in seconds, separates any two lifetimes. So no key expires
// during a run, and GT and LT never depend on which server was quicker.
const lifetimeStep = 1_000_000

type generator struct {
	*rand.Rand
	prefix    string // of its keys
	lifetimes int
}

func (g *generator) pick(from ...string) string { return from[g.IntN(len(from))] }

func (g *generator) rarely() bool { return g.IntN(12) == 0 }

func (g *generator) lifetime(perSecond int) string {
	if g.rarely() {
		return g.pick(pastLifetimes...)
	}
	if g.rarely() {
		return g.pick(notNumbers...)
	}
	const prime = 100_003 // visits each step once, in a mixed order
	g.lifetimes++
	return fmt.Sprint((1 + g.lifetimes*61_803%prime) * lifetimeStep * perSecond)
}

// deadline is a lifetime, counted from 1970.
func (g *generator) deadline(perSecond int) string {
	lifetime := g.lifetime(perSecond)
	if n, err := strconv.Atoi(lifetime); err == nil && n >= lifetimeStep {
		return fmt.Sprint(n%(lifetimeStep*lifetimeStep*perSecond) + int(time.Now().Unix())*perSecond) // within the range of timeToLive
	}
	return lifetime
}

func (g *generator) expand(word string) []string {
	switch word {
	case "key":
		word = g.prefix + g.pick(keyNames...)
	case "floatKey": // apart, since APPEND could make a number that only Redis takes
		word = g.prefix + "float"
	case "value":
		word = g.pick(g.pick(numbers...), g.pick(numbers...), g.pick(notNumbers...), g.pick(texts...))
	case "number":
		if word = g.pick(numbers...); g.rarely() {
			word = g.pick(notNumbers...)
		}
	case "seconds":
		word = g.lifetime(1)
	case "millis":
		word = g.lifetime(1000)
	case "unixSeconds":
		word = g.deadline(1)
	case "unixMillis":
		word = g.deadline(1000)
	case "script":
		word = g.pick(keyScripts...)
	case "offset":
		word = g.pick(offsets...)
	case "float":
		word = g.pick(floats...)
	case "condition":
		return g.fill(g.pick("NX", "XX", "GT", "LT"))
	case "option":
		return g.fill(g.pick("NX", "XX", "GET", "KEEPTTL", "EX seconds", "PX millis", "EXAT unixSeconds", "PXAT unixMillis"))
	default:
		word = g.pick(word, word, strings.ToLower(word))
	}
	return []string{word}
}

func (g *generator) fill(template string) (args []string) {
	for word := range strings.FieldsSeq(template) {
		args = append(args, g.expand(word)...)
	}
	return args
}

// command draws a command, and now and then spoils it.
func (g *generator) command() []string {
	args := g.fill(g.pick(templates...))
	switch g.IntN(40) {
	case 0, 1:
		return args[:1+g.IntN(len(args))]
	case 2, 3:
		return append(args, g.prefix+"extra")
	case 4:
		args[0] = "NO" + args[0]
	}
	return args
}

// burst draws commands to pipeline. A transaction may open in one burst and close in a later one.
func (g *generator) burst() (commands [][]string) {
	for range 1 + g.IntN(4) {
		switch g.IntN(8) {
		case 0:
			commands = append(commands, g.fill("WATCH key"))
		case 1, 2:
			commands = append(commands, g.fill("MULTI"), g.command(), g.command(), g.command(), g.fill("EXEC"))
		default:
			commands = append(commands, g.command(), g.command())
		}
	}
	return commands
}

// glob draws a pattern or a name from the few bytes that mean something in a pattern.
func (g *generator) glob(maxLength int) string {
	var text string
	for range g.IntN(maxLength + 1) {
		text += g.pick("a", "a", "b", "c", "*", "*", "?", "[", "]", "^", "-", `\`)
	}
	return text
}
