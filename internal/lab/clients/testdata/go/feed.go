package main

import (
	"fmt"
	"reflect"
	"time"

	"github.com/redis/go-redis/v9"
)

func followWithGoRedis(protocol int) {
	r := redis.NewClient(&redis.Options{Addr: address, Protocol: protocol})

	start := must(r.XRevRangeN(ctx, "postings", "+", "-", 1).Result())[0].ID
	check(r.XRead(ctx, &redis.XReadArgs{Streams: []string{"postings", "$"}, Block: 10 * time.Millisecond}).Err() == redis.Nil, "a wait did not time out")
	time.AfterFunc(50*time.Millisecond, func() { must(r.Do(ctx, "TRANSFER", p+"t", p+"ann", p+"shop", 70).Result()) })
	next := must(r.XRead(ctx, &redis.XReadArgs{Streams: []string{"postings", start}}).Result())[0]
	fmt.Println(next.Stream, next.Messages[0].Values["id"], next.Messages[0].Values["amount"])

	check(reflect.DeepEqual(must(r.XRange(ctx, "postings", "("+start, "+").Result()), next.Messages), "XRANGE differs from XREAD")
	statement := redis.NewXMessageSliceCmd(ctx, "STATEMENT", p+"shop")
	check(r.Process(ctx, statement) == nil, statement)
	fmt.Println("statement", statement.Val()[0].Values["kind"], statement.Val()[1].Values["kind"])
	info := must(r.XInfoStream(ctx, "postings").Result())
	check(info.LastEntry.ID == next.Messages[0].ID && info.Length == must(r.XLen(ctx, "postings").Result()), info)
}
