package main

import (
	"fmt"
	"time"

	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

func goRedis() {
	r := redis.NewClient(&redis.Options{Addr: address})

	must(r.SetEx(ctx, p+"session", "open", 100*time.Second).Result())
	fmt.Println("setex", must(r.Get(ctx, p+"session").Result()))
	multi := r.TxPipeline()
	one, two := multi.Incr(ctx, p+"n"), multi.Incr(ctx, p+"n")
	must(multi.Exec(ctx))
	fmt.Println("multi", one.Val(), two.Val())

	fmt.Println("paid", must(redis.NewScript(payScript).Run(ctx, r, payKeys, 70).Int()))
	fmt.Println("refused", r.Do(ctx, "TRANSFER", p+"t2", p+"ann", p+"shop", 70).Err())

	locks := redsync.New(goredis.NewPool(r))
	first, second := locks.NewMutex(p+"lock", redsync.WithExpiry(100*time.Second)), locks.NewMutex(p+"lock", redsync.WithExpiry(100*time.Second))
	check(first.Lock() == nil && second.TryLock() != nil, "the lock is not exclusive")
	check(must(first.Extend()) && must(first.Unlock()), "the lock was lost")
	check(second.Lock() == nil && must(second.Unlock()), "the lock was not released")

	logging.Disable() // it says that it has turned its cache off
	for _, window := range []time.Duration{0, time.Minute} {
		caching := redis.NewClient(&redis.Options{Addr: address, Protocol: 3, ClientSideCacheConfig: &redis.ClientSideCacheConfig{}, ClientSideCacheInvalidationBatchWindow: window})
		checkFresh(func() int64 { return must(r.Incr(ctx, p+"cached").Result()) }, func() int64 { return must(caching.Get(ctx, p+"cached").Int64()) })
	}

	must(r.ClientInfo(ctx).Result())
	check(must(r.Command(ctx).Result())["transfer"].Arity == -5, "COMMAND lacks TRANSFER")
}
