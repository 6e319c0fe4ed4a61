package table

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
)

func TestLookahead(t *testing.T) {
	const accounts = 20_000_000
	c, value := newTable(t, 930<<20), make([]byte, 14)
	run := func(mode, n int, pick func() int, use func([]byte, uint64)) time.Duration {
		keys, hashes := make([][]byte, n), make([]uint64, n)
		for i := range keys {
			keys[i] = strconv.AppendInt([]byte("abench:"), int64(pick()), 10)
		}
		began := time.Now()
		for i := range keys {
			hashes[i] = cluster.KnownSecret.Hash(keys[i])
		}
		if mode == 0 {
			at := 0
			for some := range slices.Chunk(hashes, 32) {
				c.Prefetch(some)
				for range some {
					use(keys[at], hashes[at])
					at++
				}
			}
		} else {
			D = mode
			c.Ahead(hashes, func(i int) { use(keys[i], hashes[i]) })
		}
		return time.Since(began)
	}
	put := func(key []byte, hash uint64) { c.Put(key, hash, value, 1) }
	buf := make([]byte, 64)
	get := func(key []byte, hash uint64) { c.Get(buf[:0], key, hash, logpos.Index(2)) }
	next := 0
	for next < accounts {
		run(0, 1000, func() int { next++; return next }, put)
	}
	any := func() int { return rand.IntN(accounts) }
	f, _ := os.Create("lookahead.prof")
	pprof.StartCPUProfile(f)
	defer pprof.StopCPUProfile()
	for range 4 {
		for _, mode := range []int{0, 3, 6,10} {
			var p, g time.Duration
			done := make(chan bool)
			go func() {
				for range 500 {
					p += run(mode, 300, any, put)
					time.Sleep(time.Millisecond)
				}
				close(done)
			}()
			for range 500 {
				for range 4 {
					g += run(mode, 150, any, get)
				}
				time.Sleep(time.Millisecond)
			}
			<-done
			fmt.Printf("mode %d put %v get %v;  ", mode, p/150000, g/300000)
		}
		fmt.Println()
	}
}

func TestRandomLoads(t *testing.T) {
	c := newTable(t, 930<<20)
	m := c.memory
	for i := 0; i < len(m); i += 4096 {
		m[i] = 1
	}
	b, _ := os.ReadFile("/proc/self/smaps_rollup")
	fmt.Println(regexp.MustCompile("AnonHuge.*").FindString(string(b)))
	for _, size := range []int{1 << 20, 16 << 20, 900 << 20} {
		for _, second := range []int{0, 2048, 32768} {
			var at [32]int
			var sum byte
			began := time.Now()
			for range 50000 {
				for i := range at {
					at[i] = rand.IntN(size)
				}
				for _, a := range at {
					sum += m[a]
				}
				for _, a := range at {
					sum += m[a^second^int(sum&0x80>>7)]
				}
			}
			fmt.Println(size>>20, second, time.Since(began)/50000/32, sum)
		}
	}
}
