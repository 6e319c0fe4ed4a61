// History reads the feed and statements of a running demo, and reports how fast they come.
// Run it beside `holdout bench --hot-payee 0.33`, once that has made some millions of postings:
//
//	go run ./bench/history -readers 3 -accounts 1000000 -duration 20s
//
// Each reader begins at another place in the history, and fails on a gap. Statements are timed beside
// BALANCE on the same connections, which is the floor of a read. bench/history/run does all of this on a fresh demo.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demo"
	"holdout/internal/lab/load"
)

var (
	dir        = flag.String("dir", "holdout-demo", "the demo's folder")
	duration   = flag.Duration("duration", 20*time.Second, "how long to read")
	readers    = flag.Int("readers", 0, "how many read the feed from far behind, at different entry points")
	readerRate = flag.Float64("reader-rate", 800_000, "the most postings a second that each of them takes")
	statements = flag.Bool("statements", false, "ask for pages of 50 postings")
	cold       = flag.Bool("cold", false, "have the kernel forget the stores' files of postings ten times a second")
	accounts   = flag.Int("accounts", 100_000, "as given to holdout bench")
	prefix     = flag.String("prefix", "bench:", "as given to holdout bench")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	manifest, err := demo.ReadManifest(*dir)
	check(err)
	entries := slices.Sorted(maps.Keys(manifest.Gateways))
	client := redis.NewClient(&redis.Options{Addr: manifest.Gateways[entries[0]], PoolSize: 32})
	oldest, newest := end(client, client.XRangeN, "-", "+"), end(client, client.XRevRangeN, "+", "-")
	anyTime := func() int64 { return oldest + 1000 + rand.Int64N(newest-oldest) }

	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	var running sync.WaitGroup
	for i := range *readers {
		entry := entries[i%len(entries)]
		running.Go(func() {
			from := oldest + (newest-oldest)*int64(i)/int64(*readers)
			count := readFeed(ctx, manifest.Gateways[entry], from, oldest, newest)
			fmt.Printf("A reader at %s took %.0f postings a second.\n", entry, float64(count)/duration.Seconds())
		})
	}
	if *cold {
		running.Go(func() { evictUntil(ctx, manifest) })
	}
	if *statements {
		anyAccount := func() string { return load.Account(2 + rand.IntN(*accounts-2)).Name(*prefix) }
		hot := load.HotPayee.Name(*prefix)
		for name, command := range map[string]func() []any{
			"BALANCE":                    func() []any { return []any{"BALANCE", anyAccount()} },
			"an ordinary statement":      func() []any { return []any{"STATEMENT", anyAccount()} },
			"the hot one, newest":        func() []any { return []any{"STATEMENT", hot} },
			"the hot one, before a time": func() []any { return []any{"STATEMENT", hot, "BEFORE", anyTime()} },
		} {
			running.Go(func() { timeCommands(ctx, client, name, command) })
		}
	}
	running.Wait()
}

// end gives the time of the posting at one end of the feed.
func end(client *redis.Client, ask func(context.Context, string, string, string, int64) *redis.XMessageSliceCmd, from, to string) int64 {
	postings, err := ask(context.Background(), "postings", from, to, 1).Result()
	if check(err); len(postings) == 0 {
		log.Fatalf("%v has no postings", client)
	}
	milliseconds, _ := parseCursor([]byte(postings[0].ID))
	return milliseconds
}

func timeCommands(ctx context.Context, client *redis.Client, name string, command func() []any) {
	const connections = 4
	var mu sync.Mutex
	var took []time.Duration
	var elements int
	var running sync.WaitGroup
	for range connections {
		running.Go(func() {
			for ctx.Err() == nil {
				start := time.Now()
				reply, err := client.Do(context.Background(), command()...).Slice()
				check(err)
				mu.Lock()
				took, elements = append(took, time.Since(start)), elements+len(reply)
				mu.Unlock()
			}
		})
	}
	running.Wait()
	slices.Sort(took)
	at := func(percent int) string {
		return strconv.FormatFloat(took[len(took)*percent/100].Seconds()*1000, 'f', 1, 64)
	}
	fmt.Printf("%-27s p50 %s p99 %s ms; %d replies of %d\n", name, at(50), at(99), len(took), elements/len(took))
}

func evictUntil(ctx context.Context, manifest demo.Manifest) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, p := range manifest.Processes {
			for _, pattern := range []string{"postings-*", "statements-*"} {
				names, _ := filepath.Glob(filepath.Join(p.Dir, "data", pattern))
				for _, name := range names {
					if f, err := os.Open(name); err == nil { // or it was merged just now
						forget(f)
						f.Close()
					}
				}
			}
		}
	}
}
