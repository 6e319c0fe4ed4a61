package main

import (
	"fmt"
	"time"

	"github.com/redis/rueidis"
	"github.com/redis/rueidis/rueidislock"
)

func useRueidis() {
	r := must(rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}}))
	uncached := rueidis.ClientOption{InitAddress: []string{address}, DisableCache: true}

	// Its cache is on by default, and must never hide a write. So reads through it are refused, until it is turned off.
	checkCacheRefused(r.DoCache(ctx, r.B().Get().Key(p+"cached").Cache(), time.Minute).Error())
	nameless := must(rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}, ClientSetInfo: rueidis.DisableClientSetInfo}))
	checkCacheRefused(nameless.DoCache(ctx, r.B().Get().Key(p+"cached").Cache(), time.Minute).Error())
	_, err := rueidislock.NewLocker(rueidislock.LockerOption{ClientOption: rueidis.ClientOption{InitAddress: []string{address}}})
	checkCacheRefused(err)
	plain := must(rueidis.NewClient(uncached))
	checkFresh(
		func() int64 { return must(r.Do(ctx, r.B().Incr().Key(p+"cached").Build()).AsInt64()) },
		func() int64 {
			return must(plain.DoCache(ctx, r.B().Get().Key(p+"cached").Cache(), time.Minute).AsInt64())
		})

	must(r.Do(ctx, r.B().Setex().Key(p+"session").Seconds(100).Value("open").Build()).ToString())
	fmt.Println("setex", must(r.Do(ctx, r.B().Get().Key(p+"session").Build()).ToString()))
	incr := r.B().Incr().Key(p + "n").Build().Pin()
	replies := must(r.DoMulti(ctx, r.B().Multi().Build(), incr, incr, r.B().Exec().Build())[3].AsIntSlice())
	fmt.Println("multi", replies[0], replies[1])

	fmt.Println("paid", must(rueidis.NewLuaScript(payScript).Exec(ctx, r, payKeys, []string{"70"}).AsInt64()))
	fmt.Println("refused", r.Do(ctx, r.B().Arbitrary("TRANSFER").Args(p+"t2", p+"ann", p+"shop", "70").Build()).Error())

	locker := func() rueidislock.Locker {
		return must(rueidislock.NewLocker(rueidislock.LockerOption{ClientOption: uncached, KeyValidity: 100 * time.Second, TryNextAfter: 3 * time.Second}))
	}
	held, release, err := locker().WithContext(ctx, p+"lock")
	check(err == nil, err)
	second, waited := locker(), make(chan error)
	_, _, err = second.TryWithContext(ctx, p+"lock")
	check(err != nil, "the lock is not exclusive")
	go func() {
		_, _, err := second.WithContext(ctx, p+"lock")
		check(held.Err() != nil, "two hold the lock")
		waited <- err
	}()
	time.Sleep(200 * time.Millisecond) // so that the second has, most likely, to be woken
	check(held.Err() == nil, "the lock was lost")
	release()
	check(<-waited == nil, "the lock was not passed on")
}
