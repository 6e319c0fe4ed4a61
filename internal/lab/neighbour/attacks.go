package neighbour

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"holdout/internal/engine"
)

const mebibyte = engine.MaxValueBytes

// noise does not compress.
func noise(bytes int) string {
	b := make([]byte, bytes)
	rand.NewChaCha8([32]byte{}).Read(b)
	return string(b)
}

func command(args ...string) Script { return Script{}.Add(args...) }

// always builds its script once.
func always(s Script) func(int) Script { return func(int) Script { return s } }

// several is a script of so many commands.
func several(count int, args func(i int) []string) (s Script) {
	for i := range count {
		s = s.Add(args(i)...)
	}
	return s
}

func repeated(count int, args ...string) Script {
	return several(count, func(int) []string { return args })
}

func multi(s Script) Script {
	return Script{append(command("MULTI").text, s.text...), s.commands + 1}.Add("EXEC")
}

// wide is one command with so many groups of arguments.
func wide(head string, count int, group func(i int) []string) Script {
	args := strings.Fields(head)
	for i := range count {
		args = append(args, group(i)...)
	}
	return command(args...)
}

// named gives names that begin with a prefix, and have at least so many bytes.
func named(prefix string, bytes int) func(int) []string {
	return func(i int) []string { return []string{fmt.Sprintf("%s%0*d", prefix, max(bytes-len(prefix), 0), i)} }
}

// stock sets so many keys, about a mebibyte at a time.
func stock(count int, name func(int) []string, valueBytes int, options ...string) func(func(Script) bool) {
	return func(yield func(Script) bool) {
		value, step := noise(valueBytes), max(mebibyte/(valueBytes+100), 1)
		for from := 0; from < count; from += step {
			set := func(i int) []string { return slices.Concat([]string{"SET"}, name(from+i), []string{value}, options) }
			if !yield(several(min(step, count-from), set)) {
				return
			}
		}
	}
}

func accounts(yield func(Script) bool) {
	yield(command("OPEN", "rich", "0", "UNLIMITED").Add("OPEN", "poor", "0"))
}

// transfers have ids that no other script of any attack has.
func transfers(count int) Script {
	prefix := strconv.FormatUint(rand.Uint64(), 36) + ":"
	return several(count, func(i int) []string { return []string{"TRANSFER", prefix + strconv.Itoa(i), "rich", "poor", "1"} })
}

// Values ask for much with few bytes, or send much.
func Values() []Attack {
	large, medium, longNamed := named("large", 0), named("medium", 0), named("long", engine.MaxNameBytes)
	same := func(int) []string { return large(0) }
	one, many, value := stock(1, large, mebibyte), stock(60, large, mebibyte), noise(mebibyte)
	return []Attack{
		{Name: "a reply of 3 MiB to a write", Before: one, Connections: 8,
			Next: always(multi(wide("MGET", 3, same).Add("INCR", "n")))},
		{Name: "300 MGETs of one value 63 times, unread", Before: one, Connections: 300, Deaf: true, Next: always(wide("MGET", 63, same))},
		{Name: "EXPIRE of a large value", Before: one, Connections: 8, Next: always(repeated(60, "EXPIRE", "large0", "9999"))},
		{Name: "a reply of 63 MiB to a write", Before: one, Connections: 8,
			Next: always(multi(wide("MGET", 63, same).Add("INCR", "n")))},
		{Name: "MGETs of 60 MiB", Before: many, Connections: 8, Depth: 1, Next: always(wide("MGET", 60, large))},
		{Name: "MULTIs of such EXPIREs", Before: one, Connections: 8, Next: always(multi(repeated(60, "EXPIRE", "large0", "9999")))},
		{Name: "EXISTS of large values", Before: many, Connections: 8, Next: always(wide("EXISTS", 60, large))},
		{Name: "STRLEN of large values with long names", Before: stock(30, longNamed, mebibyte), Connections: 8,
			Next: always(several(30, func(i int) []string { return append([]string{"STRLEN"}, longNamed(i)...) }))},
		{Name: "MSETs of 3 MiB", Connections: 50,
			Next: always(wide("MSET", 3, func(i int) []string { return append(large(i), value) }))},
		{Name: "SETs of 60 KiB on 500 connections", Connections: 500, Depth: 1, Next: always(command("SET", "medium", value[:60<<10]))},
		{Name: "GETs of 30 KiB behind writes", Before: stock(1, medium, 30<<10), Connections: 50,
			Next: always(command("INCR", "n").Add("GET", "medium0"))},
		{Name: "a large GET on each new connection", Before: one, Connections: 200, Fickle: true, Next: always(command("GET", "large0"))},
	}
}

// Floods ask for many small things.
func Floods() []Attack {
	small, long := named("small", 0), named("long", engine.MaxNameBytes)
	keys, value := stock(engine.MaxWeight, small, 100), noise(1800)
	return []Attack{
		{Name: "pipelined transfers", Before: accounts, Connections: 20, Next: func(int) Script { return transfers(1000) }},
		{Name: "MULTIs of 10,000 transfers", Before: accounts, Connections: 8, Next: func(int) Script { return multi(transfers(engine.MaxWeight)) }},
		{Name: "pipelined SETs of 1,800 bytes", Connections: 20,
			Next: always(several(100, func(i int) []string { return []string{"SET", fmt.Sprint("set", i), value} }))},
		{Name: "pipelined reads", Before: keys, Connections: 20,
			Next: always(several(1000, func(i int) []string { return append([]string{"GET"}, small(i)...) }))},
		{Name: "MGETs of 10,000 keys", Before: keys, Connections: 50, Next: always(wide("MGET", engine.MaxWeight, small))},
		{Name: "DELs of 10,000 long names", Connections: 8, Next: always(wide("DEL", engine.MaxWeight, long))},
		{Name: "SCANs with a slow pattern", Before: stock(2000, long, 1), Connections: 200, Depth: 1,
			Next: always(command("SCAN", "0", "COUNT", "10000", "MATCH", "*"+strings.Repeat("0", 500)+"x"))},
		{Name: "ECHO, COMMAND and INFO", Connections: 200,
			Next: always(command("ECHO", noise(mebibyte/4)).Add("COMMAND").Add("INFO").Add("PING"))},
		{Name: "pipelined PINGs", Connections: 200, Next: always(repeated(1000, "PING"))},
	}
}

// Expiries have much come due at once.
func Expiries() []Attack {
	return []Attack{
		{Name: "100 values of 1 MiB and 200,000 keys expire together", Lead: 70 * time.Second, Timed: keysDue},
		{Name: "150,000 holds expire in each of 4 seconds", Lead: 25 * time.Second, Lasts: 9 * time.Second, Timed: holdsDue},
	}
}

func keysDue(due time.Time, yield func(Script) bool) {
	at := fmt.Sprint(due.UnixMilli())
	for script := range stock(100, named("fleeting", 0), mebibyte, "PXAT", at) {
		if !yield(script) {
			return
		}
	}
	stock(200_000, named("brief", 0), 10, "PXAT", at)(yield)
}

func holdsDue(due time.Time, yield func(Script) bool) {
	const perScript, seconds = 5000, 4
	prefix := strconv.FormatUint(rand.Uint64(), 36)
	accounts(yield)
	for n := range seconds * 150_000 / perScript {
		life := fmt.Sprint(int(time.Until(due)/time.Second) + 1 + n%seconds)
		hold := func(i int) []string {
			return []string{"HOLD", fmt.Sprint(prefix, n*perScript+i), "rich", "poor", "1", "EX", life}
		}
		if !yield(several(perScript, hold)) {
			return
		}
	}
}
