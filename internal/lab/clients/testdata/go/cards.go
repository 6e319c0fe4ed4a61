package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/redis/go-redis/v9"
)

func payByCardWithGoRedis(protocol int) {
	r := redis.NewClient(&redis.Options{Addr: address, Protocol: protocol})
	pairs := func(args ...any) map[string]string {
		cmd := redis.NewMapStringStringCmd(ctx, args...)
		check(r.Process(ctx, cmd) == nil, cmd)
		return cmd.Val()
	}

	pairs("ALTER", p+"limit", p+"ann", "DAILY", 60, "ZONE", os.Args[5])
	fmt.Println("granted", pairs("HOLD", p+"h", p+"ann", p+"shop", "UPTO", 80, "REF", p+"order")["amount"])
	pairs("ADJUST", p+"less", p+"h", "BY", -10)
	holds := redis.NewXMessageSliceCmd(ctx, "HOLDS", p+"ann")
	check(r.Process(ctx, holds) == nil, holds)
	fmt.Println(holds.Val()[0].ID, holds.Val()[0].Values["held"])
	must(r.Do(ctx, "CAPTURE", p+"h").Result())
	pairs("POST", p+"late", "HOLD", p+"h", "LATE", "LEGS", p+"ann", p+"shop", 10, p+"ann", p+"shop", 0)
	pairs("POST", p+"back", "REFUND", p+"h", "DRAWS", "LEGS", p+"shop", p+"ann", 55)
	fmt.Println("refundable", pairs("LOOKUP", p+"h")["refundable"], "spent", pairs("ACCOUNT", p+"ann")["spent_month"])
	found := redis.NewXMessageSliceCmd(ctx, "FIND", p+"order", "ASC")
	check(r.Process(ctx, found) == nil, found)
	fmt.Println("found")
	for _, posting := range found.Val() {
		part, _ := posting.Values["part"].(string)
		fmt.Println(posting.Values["kind"].(string) + part)
	}
	since := redis.NewXMessageSliceCmd(ctx, "STATEMENT", p+"shop", "AFTER", found.Val()[2].ID)
	check(r.Process(ctx, since) == nil, since)
	fmt.Println("since", len(since.Val()))
	fmt.Println(strings.Fields(fmt.Sprint(r.Do(ctx, "TRANSFER", p+"t", p+"ann", p+"shop", 1).Err()))[0])
}
