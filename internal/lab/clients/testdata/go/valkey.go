package main

import (
	"fmt"
	"time"

	"github.com/valkey-io/valkey-go"
	"github.com/valkey-io/valkey-go/valkeylock"
)

// valkey-go is rueidis under another name, so its waiting is not tried again.
func useValkey() {
	options := valkey.ClientOption{InitAddress: []string{address}}
	r := must(valkey.NewClient(options))

	must(r.Do(ctx, r.B().Setex().Key(p+"session").Seconds(100).Value("open").Build()).ToString())
	checkCacheRefused(r.DoCache(ctx, r.B().Get().Key(p+"session").Cache(), time.Minute).Error())
	fmt.Println("setex", must(r.Do(ctx, r.B().Get().Key(p+"session").Build()).ToString()))
	incr := r.B().Incr().Key(p + "n").Build().Pin()
	replies := must(r.DoMulti(ctx, r.B().Multi().Build(), incr, incr, r.B().Exec().Build())[3].AsIntSlice())
	fmt.Println("multi", replies[0], replies[1])

	fmt.Println("paid", must(valkey.NewLuaScript(payScript).Exec(ctx, r, payKeys, []string{"70"}).AsInt64()))
	fmt.Println("refused", r.Do(ctx, r.B().Arbitrary("TRANSFER").Args(p+"t2", p+"ann", p+"shop", "70").Build()).Error())

	options.DisableCache = true
	locker := must(valkeylock.NewLocker(valkeylock.LockerOption{ClientOption: options, KeyValidity: 100 * time.Second, TryNextAfter: time.Minute}))
	for range 2 {
		_, release, err := locker.WithContext(ctx, p+"lock")
		check(err == nil, err)
		release()
	}
}
