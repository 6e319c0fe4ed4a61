package acceptance

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
)

func expectPast(t *testing.T, d *demotest.Demo, account string, moment any, want string) {
	t.Helper()
	if got := d.Do(fmt.Sprint("ACCOUNT ", account, " AT ", moment)); !strings.HasPrefix(got, want) {
		t.Errorf("%s at %v is %s, want %s", account, moment, got, want)
	}
}

func TestAPastBalanceOutlivesEveryPostingOfItsAccount(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores=2")
	d.Stop(syscall.SIGTERM)
	setRetention(t, d, 10*time.Second)
	d.Start("--no-delay")
	d.AwaitWhole()
	client := d.Client("nyc")
	for _, account := range []string{"dormant", "waking", "shop"} {
		expect(t, client, "OPEN "+account+" 100 ASSET USD", 1)
	}
	expect(t, client, "HOLD h waking shop 30", 70)
	cursors := func() (all []string) {
		postings, err := client.XRange(t.Context(), "postings", "-", "+").Result()
		must(t, err)
		for _, p := range postings {
			all = append(all, p.ID)
		}
		return all
	}
	old := cursors()
	demotest.Await(t, "every posting to lapse", func() error {
		if kept := d.Do("XLEN postings"); kept != "0" {
			return fmt.Errorf("%s are kept", kept)
		}
		return nil
	})
	last := old[len(old)-1]
	expectPast(t, d, "dormant", last, "map[asset:USD available:100 held:0]")
	expectPast(t, d, "dormant", old[0], "TRIMMED")

	now := client.Time(t.Context()).Val().UnixMilli()
	expectPast(t, d, "dormant", now+time.Hour.Milliseconds(), "ERR postings may yet be made")
	expect(t, client, "CAPTURE h 20", 20)
	expect(t, client, "OPEN late 5", 1)
	for _, moment := range []any{last, now} {
		expectPast(t, d, "dormant", moment, "map[asset:USD available:100 held:0]")
		expectPast(t, d, "waking", moment, "map[asset:USD available:70 held:30]")
		expectPast(t, d, "shop", moment, "map[asset:USD available:100 held:0]")
	}
	for _, account := range []string{"late", "nobody"} {
		expectPast(t, d, account, now, "redis: nil")
	}
	expectPast(t, d, "waking", cursors()[0], "map[asset:USD available:70 held:10]") // between the capture and the release of the rest
}
