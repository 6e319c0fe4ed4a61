package neighbour

import (
	"fmt"
	"strconv"
	"strings"

	"holdout/internal/engine"
)

// Rewrites make the cluster write or read a large value with a few bytes.
func Rewrites() []Attack {
	large, far := named("large", 0), strconv.Itoa(mebibyte-1)
	one := stock(1, large, mebibyte)
	padding := func(count int) Script {
		return several(count, func(i int) []string { return []string{"SETRANGE", fmt.Sprint("padded", i), far, "x"} })
	}
	each := func(name string, s Script) Attack {
		return Attack{Name: name, Before: one, Connections: 50, Next: always(s)}
	}
	return []Attack{
		each("SETRANGE far into missing keys", padding(1).Add("DEL", "padded0")),
		each("MULTIs of three such SETRANGEs", multi(padding(3)).Add("DEL", "padded0", "padded1", "padded2")),
		each("APPEND and SETRANGE on a large value", command("APPEND", "large0", "").Add("SETRANGE", "large0", "0", "x").Add("GETEX", "large0", "EX", "9999")),
		each("COPY and RENAME of a large value", command("COPY", "large0", "copy", "REPLACE").Add("RENAME", "copy", "renamed")),
		each("MULTIs of two such COPYs", multi(command("COPY", "large0", "a", "REPLACE").Add("COPY", "large0", "b", "REPLACE"))),
		each("GETRANGE of one byte of a large value", repeated(100, "GETRANGE", "large0", "0", "0")),
		each("INCRBYFLOAT by a number that is slow to parse", repeated(100, "INCRBYFLOAT", "float", "2.2250738585072011e-308")),
	}
}

// Scripts take the executor's time, or its memory, or the compiler's.
func Scripts() []Attack {
	eval := func(source string, keys ...string) Script {
		return command(append([]string{"EVAL", source, strconv.Itoa(len(keys))}, keys...)...)
	}
	each := func(name string, s Script) Attack { return Attack{Name: name, Connections: 50, Next: always(s)} }
	// fresh gives a script that no cache has.
	fresh := func(body string) func(int) Script {
		return func(number int) Script { return eval(fmt.Sprintf("%s return %d", body, number)) }
	}
	declared := make([]string, engine.MaxWeight/3)
	for i := range declared {
		declared[i] = fmt.Sprint("declared", i)
	}
	const write = " return redis.call('INCR', KEYS[1])"
	return []Attack{
		each("scripts that spin for ever", eval("local n = 1e-320 while true do n = n ^ 1.0000001 end")),
		each("scripts that allocate for ever", eval("local all while true do all = {all} end")),
		each("scripts that spin and then write", eval("for i = 1, 50000 do end"+write, "n")),
		each("MULTIs of 1,000 short scripts", multi(repeated(1000, "EVAL", write, "1", "n"))),
		each("scripts that write 1.5 MiB", eval("local v = string.rep('x', 500000) for i = 1, 3 do redis.call('SET', KEYS[i], v) end", "a", "b", "c")),
		each("scripts that declare 3,333 keys", eval(write, declared...)),
		{Name: "a new short script each time", Connections: 200, Next: fresh("")},
		{Name: "a new long script each time", Connections: 50, Next: fresh("local a = 1 " + strings.Repeat("a=a+a;", 750))}, // nearly the most that compiles
	}
}
