package neighbour

import (
	"fmt"
	"strconv"
	"strings"

	"holdout/internal/engine"
)

// Crowds multiply whatever a connection gets free, or gets a turn at, by thousands of connections.
func Crowds() []Attack {
	const crowd = 4000
	value := noise(mebibyte)
	each := func(s Script, name string) Attack {
		return Attack{Name: "a crowd " + name, Connections: crowd, Depth: 1, Next: always(s)}
	}
	return []Attack{
		each(command("SET", "crowd", value[:1800]), "sends SETs of 1,800 bytes"),
		each(repeated(100, "PING"), "pipelines PINGs"),
		each(command("SET", "crowd", value[:50_000]), "sends SETs of 50,000 bytes"),
		each(command("INFO"), "asks for INFO"),
		{Name: "a crowd sends one transfer at a time", Before: accounts, Connections: crowd, Depth: 1, Next: func(int) Script { return transfers(1) }},
		{Name: "a crowd pipelines transfers", Before: accounts, Connections: crowd, Depth: 1, Next: func(int) Script { return transfers(50) }},
		{Name: "a crowd sends MULTIs that never end", Connections: crowd, Idle: true,
			Next: always(command("MULTI").Add("SET", "a", value[:100_000]).Add("SET", "b", value[:100_000]))},
		{Name: "PINGs on each new connection", Connections: 200, Fickle: true, Depth: 1, Next: always(repeated(250, "PING"))},
	}
}

// Tricks cost more than their size suggests.
func Tricks() []Attack {
	long := named("account", engine.MaxNameBytes)
	payer, payee := long(0)[0], long(1)[0]
	longHold := func(yield func(Script) bool) {
		yield(command("OPEN", payer, "0", "UNLIMITED").Add("OPEN", payee, "0").Add("HOLD", "h", payer, payee, "1").Add("CAPTURE", "h"))
	}
	discarded := Script{append(command("MULTI").text, repeated(1000, "COMMAND").text...), 1001}.Add("DISCARD")
	legs := func(number int) Script {
		return wide(fmt.Sprint("TRANSFER legs", number), engine.MaxWeight, func(i int) []string {
			return []string{strconv.Itoa(number*engine.MaxWeight + i), "poor", "1"}
		})
	}
	return []Attack{
		{Name: "MULTIs of COMMAND, discarded", Connections: 200, Next: always(discarded)},
		{Name: "empty lines", Connections: 200, Next: always(Script{text: []byte(strings.Repeat("\n", 100_000))})},
		{Name: "input without end after a QUIT", Connections: 200, Next: always(Script{text: []byte("QUIT\r\n" + noise(100_000))})},
		{Name: "transfers from 10,000 unknown accounts", Before: accounts, Connections: 20, Depth: 1, Next: legs},
		{Name: "repeated CAPTUREs of a hold with long names", Before: longHold, Connections: 20, Next: always(repeated(1000, "CAPTURE", "h"))},
		{Name: "WATCHes of 10,000 keys", Connections: 50, Next: always(wide("WATCH", engine.MaxWeight, named("w", 0)).Add("MULTI").Add("INCR", "n").Add("EXEC"))},
		{Name: "reads of keys that are about to expire", Connections: 200, Next: func(number int) Script {
			key := fmt.Sprint("about", number%1000)
			return command("SET", key, "1", "PX", "40").Add("GET", key).Add("TTL", key)
		}},
	}
}
