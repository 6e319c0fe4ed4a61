package acceptance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

// feedReader follows the feed as a consumer would. After every few replies, and after any error, it goes on at another gateway.
type feedReader struct {
	gateways []*redis.Client
	postings []redis.XMessage
	read     atomic.Int64
}

func (r *feedReader) run(ctx context.Context, t *testing.T) {
	for turn, cursor := 0, "0"; ctx.Err() == nil; turn++ {
		streams, err := r.gateways[turn/5%len(r.gateways)].XRead(ctx, &redis.XReadArgs{Streams: []string{"postings", cursor}, Count: 40, Block: 200 * time.Millisecond}).Result()
		var refusal redis.Error
		switch {
		case err == nil:
			r.postings = append(r.postings, streams[0].Messages...)
			cursor = r.postings[len(r.postings)-1].ID
			r.read.Store(int64(len(r.postings)))
		case errors.Is(err, redis.Nil):
		case errors.As(err, &refusal) && !strings.HasPrefix(err.Error(), "UNAVAILABLE"):
			t.Errorf("XREAD from %s: %v", cursor, err)
			return
		default:
			turn += 5
		}
	}
}

func TestAReaderThatChangesGatewaysGetsEveryPaymentOnceAcrossTheLeadersDeath(t *testing.T) {
	t.Parallel()
	const payers = 6
	d := demotest.Start(t, "--no-delay", "--stores=2")
	leader := d.AwaitVoters("ash", "chi", "dal", "sea", "sjc").Leader
	reader := &feedReader{gateways: []*redis.Client{d.Client("nyc"), d.Client("den"), d.Client("lax")}}
	reading, stopReading := context.WithCancel(t.Context())
	var readers, paying sync.WaitGroup
	defer readers.Wait()
	defer stopReading()
	readers.Go(func() { reader.run(reading, t) })

	client, accounts := d.Client("nyc"), []string{"shop"}
	expect(t, client, "OPEN shop 0", 1)
	var paid [payers]int
	var done atomic.Bool
	defer paying.Wait()
	defer done.Store(true)
	for n := range payers {
		payer := fmt.Sprint("payer-", n)
		accounts = append(accounts, payer)
		expect(t, client, "OPEN "+payer+" 0 UNLIMITED", 1)
		paying.Go(func() {
			for !done.Load() {
				if err := client.Do(t.Context(), "TRANSFER", fmt.Sprint(payer, "/", paid[n]), payer, "shop", 1).Err(); err == nil {
					paid[n]++
				} else if !strings.HasPrefix(err.Error(), "UN") { // after UNKNOWN or UNAVAILABLE it sends the same id again
					t.Error(err)
					return
				}
			}
			for client.Do(t.Context(), "TRANSFER", fmt.Sprint(payer, "/", paid[n]), payer, "shop", 1).Err() != nil && !t.Failed() {
			}
			paid[n]++
		})
	}
	awaitRead := func(count int64) {
		demotest.Await(t, "the reader", func() error {
			if read := reader.read.Load(); read < count {
				return fmt.Errorf("it has %d postings of %d", read, count)
			}
			return nil
		})
	}
	awaitRead(300)
	d.Fault("kill", leader)
	awaitRead(reader.read.Load() + 300)
	d.Fault("kill", "den/gateway")
	awaitRead(reader.read.Load() + 300)
	done.Store(true)
	paying.Wait()
	total := len(accounts)
	for _, count := range paid {
		total += count
	}
	awaitRead(int64(total))
	stopReading()
	readers.Wait()

	next, takings := map[any]int{}, 0
	for i, p := range reader.postings {
		if !strings.HasSuffix(p.ID, fmt.Sprint("-", i+1)) {
			t.Fatalf("posting %d has the cursor %s", i+1, p.ID)
		}
		if from := p.Values["from"]; p.Values["kind"] == "transfer" {
			if takings++; p.Values["id"] != fmt.Sprint(from, "/", next[from]) || p.Values["to_available"] != strconv.Itoa(takings) {
				t.Fatalf("after %d payments of its payer and %d in all comes %v", next[from], takings-1, p)
			}
			next[from]++
		}
	}
	if len(reader.postings) != total {
		t.Errorf("the feed has %d postings, and %d were acknowledged", len(reader.postings), total)
	}
	expectStatement(t, d.Client("lax"), "shop", 1+takings)
	if listed := listAccounts(t, d.Client("nyc"), d.Client("lax")); !slices.Equal(listed, slices.Sorted(slices.Values(accounts))) {
		t.Errorf("ACCOUNTS gives %v", listed)
	}
}

// expectStatement pages through the statement of an account that has been opened, and then paid 1 at a time.
func expectStatement(t *testing.T, client *redis.Client, account string, postings int) {
	for command := []any{"STATEMENT", account}; ; {
		page := redis.NewXMessageSliceCmd(t.Context(), command...)
		if err := client.Process(t.Context(), page); err != nil || len(page.Val()) != min(postings, 50) {
			t.Fatalf("%v gives %d postings of %d that are left, and %v", command, len(page.Val()), postings, err)
		}
		if postings == 0 {
			return
		}
		for _, p := range page.Val() {
			if postings--; p.Values["to_available"] != strconv.Itoa(postings) {
				t.Fatalf("where the balance was %d, the statement has %v", postings, p)
			}
			command = []any{"STATEMENT", account, "BEFORE", p.ID}
		}
	}
}

// listAccounts takes each page from another gateway.
func listAccounts(t *testing.T, clients ...*redis.Client) (names []string) {
	for turn, cursor := 0, uint64(0); turn == 0 || cursor != 0; turn++ {
		page := redis.NewScanCmd(t.Context(), nil, "ACCOUNTS", cursor, "COUNT", 2)
		if err := clients[turn%len(clients)].Process(t.Context(), page); err != nil {
			t.Fatal(err)
		}
		var found []string
		found, cursor = page.Val()
		names = append(names, found...)
	}
	return slices.Sorted(slices.Values(names))
}
