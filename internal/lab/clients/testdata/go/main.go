// This program takes the name of a library before the arguments that the others take.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
)

var (
	ctx     = context.Background()
	address = net.JoinHostPort(os.Args[2], os.Args[3])
	p       = os.Args[4]

	payScript = string(must(os.ReadFile("pay.lua")))
	payKeys   = []string{p + "order", p + "t1", p + "ann", p + "shop"}
)

func main() {
	if protocol, ok := map[string]int{"feed-resp2": 2, "feed-resp3": 3}[os.Args[1]]; ok {
		followWithGoRedis(protocol)
		return
	}
	if protocol, ok := map[string]int{"cards-resp2": 2, "cards-resp3": 3}[os.Args[1]]; ok {
		payByCardWithGoRedis(protocol)
		return
	}
	map[string]func(){"go-redis": goRedis, "rueidis": useRueidis, "valkey-go": useValkey}[os.Args[1]]()
	fmt.Println("locked twice")
}

func must[T any](value T, err error) T {
	check(err == nil, err)
	return value
}

func check(holds bool, what any) {
	if !holds {
		log.Panic(what)
	}
}
