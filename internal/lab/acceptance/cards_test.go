package acceptance

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
)

var cardSeed = flag.Uint64("card-seed", 1, "of the commands in TestCardsAndLimitsAgreeWithAModel")

var cardNames = []string{"ann", "bob", "cafe", "dan"}

// cardHolder sends random commands to a cluster and to the model, one at a time.
type cardHolder struct {
	t      *testing.T
	client *redis.Client
	dice   *rand.Rand
	zone   *time.Location
	model  cardModel
	seen   map[string]int
}

var undecided = regexp.MustCompile(`^(UNKNOWN|UNAVAILABLE)`)

// do sends a command until it has an outcome, and gives the reply or else the code of the error.
func (c *cardHolder) do(args ...any) (reply any, code string) {
	c.t.Helper()
	demotest.Await(c.t, fmt.Sprint("an outcome of ", args), func() (err error) {
		reply, err = c.client.Do(c.t.Context(), args...).Result()
		if _, isReply := err.(redis.Error); isReply && !undecided.MatchString(err.Error()) {
			code, _, _ = strings.Cut(err.Error(), " ")
			return nil
		}
		return err
	})
	return reply, code
}

// pick writes those of some pairs that a reply has.
func pick(reply any, names string) string {
	pairs, _ := reply.(map[any]any)
	if list, isList := reply.([]any); isList {
		pairs = map[any]any{}
		for pair := range slices.Chunk(list, 2) {
			pairs[pair[0]] = pair[1]
		}
	}
	var picked []string
	for name := range strings.FieldsSeq(names) {
		if pairs[name] != nil {
			picked = append(picked, fmt.Sprint(name, "=", pairs[name]))
		}
	}
	return strings.Join(picked, " ")
}

func oneKeyOf[V any](dice *rand.Rand, from map[string]V, prefer func(V) bool) (key string) {
	keys := slices.Sorted(maps.Keys(from))
	for tries := 0; len(keys) > 0 && tries < 6 && (key == "" || !prefer(from[key])); tries++ {
		key = keys[dice.IntN(len(keys))]
	}
	return key
}

func (c *cardHolder) step() {
	m, dice := &c.model, c.dice
	id, amount, order := fmt.Sprintf("%x", dice.Uint64()), 1+dice.IntN(1+dice.IntN(60)), dice.Perm(len(cardNames))
	from, to := cardNames[order[0]], cardNames[order[1]]
	holdID := oneKeyOf(dice, m.holds, func(h *cardHold) bool { return h.state == "held" })
	paymentID := oneKeyOf(dice, m.payments, func(p *cardPayment) bool { return p.refundable > 0 })
	var line, want string
	switch h, p, n := m.holds[holdID], m.payments[paymentID], dice.IntN(20); {
	case n < 6 || h == nil:
		line, want = fmt.Sprint("HOLD ", id, " ", from, " ", to, " UPTO ", amount), m.holdUpTo(id, from, to, amount)
	case n < 8:
		amount *= 1 - 2*dice.IntN(2)
		line, want = fmt.Sprint("ADJUST ", id, " ", holdID, " BY ", amount), m.adjustBy(h, amount)
	case n < 12 || p == nil:
		keep := []string{"", "KEEP"}[dice.IntN(2)]
		line, want = fmt.Sprintln("POST", id, "HOLD", holdID, keep, "LATE LEGS", h.from, h.to, amount, from, to, 0), m.payLate(id, h, amount, keep != "")
	case n < 14:
		line, want = fmt.Sprintln("POST", id, "REFUND", paymentID, "LEGS", p.hold.to, p.hold.from, amount), m.refund(p.hold, p, amount)
	case n < 16:
		line, want = fmt.Sprintln("POST", id, "REFUND", holdID, "DRAWS LEGS", h.to, h.from, amount), m.refund(h, nil, amount)
	case n < 19:
		force := []string{"", "", "", "FORCE"}[dice.IntN(4)]
		line, want = fmt.Sprintln("POST", id, force, "LEGS", from, to, amount), m.transfer(from, to, amount, force != "")
	default:
		limit := func(usual int) int { return []int{noLimit, usual, usual + dice.IntN(usual)}[dice.IntN(3)] }
		daily, monthly, ceiling := limit(200), limit(600), limit(3000)
		line = strings.ReplaceAll(fmt.Sprintln("ALTER", id, from, "DAILY", daily, "MONTHLY", monthly, "CEILING", ceiling), "-1", "NONE")
		m.alter(from, daily, monthly, ceiling)
	}
	var args []any
	for word := range strings.FieldsSeq(line) {
		args = append(args, word)
	}
	if _, got := c.do(args...); got != want {
		c.t.Fatalf("%s got %q, want %q", line, got, want)
	}
	c.seen[want]++
	c.compareAccount(from)
}

func (c *cardHolder) compareAccount(name string) {
	if reply, _ := c.do("ACCOUNT", name); pick(reply, "available held spent_day spent_month") != c.model.account(name) {
		c.t.Fatalf("%s is %v, want %s", name, reply, c.model.account(name))
	}
	var got []string
	for after, count := any(""), 1+c.dice.IntN(20); ; {
		reply, code := c.do("HOLDS", name, "AFTER", after, "COUNT", count)
		page, _ := reply.([]any)
		for _, item := range page {
			after = item.([]any)[0]
			got = append(got, fmt.Sprint(after, " ", pick(item.([]any)[1], "to held paid refundable")))
		}
		if code != "" || len(page) != count {
			break
		}
	}
	if want := c.model.openHolds(name); !slices.Equal(got, want) {
		c.t.Fatalf("%s has the open holds\n%q, want\n%q", name, got, want)
	}
}

func (c *cardHolder) run(steps int) {
	for range steps {
		c.step()
	}
	for id, h := range c.model.holds {
		if reply, _ := c.do("LOOKUP", id); pick(reply, "state captured paid refundable") != h.lookup() {
			c.t.Fatalf("%s is %v, want %s", id, reply, h.lookup())
		}
	}
}

// awaitDay waits until TIME shows a date that is so many days from this machine's, and tells the model.
func (c *cardHolder) awaitDay(days int) {
	year, month, day := time.Now().In(c.zone).AddDate(0, 0, days).Date()
	c.model.today = time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
	demotest.Await(c.t, "the change of day", func() error {
		reply, _ := c.do("TIME")
		seconds, err := strconv.ParseInt(fmt.Sprint(reply.([]any)[0]), 10, 64)
		if shown := time.Unix(seconds, 0).In(c.zone).Format(time.DateOnly); shown != c.model.today.Format(time.DateOnly) {
			return fmt.Errorf("TIME shows %s", shown)
		}
		return err
	})
}

func TestCardsAndLimitsAgreeWithAModel(t *testing.T) {
	t.Parallel()
	d, backup := demotest.Start(t, "--no-delay"), filepath.Join(t.TempDir(), "backup")
	zone := time.FixedZone("", (12-time.Now().UTC().Hour())*3600) // it is about noon there, so no day ends by itself
	c := &cardHolder{t: t, client: d.Client("nyc"), dice: rand.New(rand.NewPCG(*cardSeed, 0)), zone: zone, seen: map[string]int{}}
	c.model = cardModel{accounts: map[string]*cardAccount{}, holds: map[string]*cardHold{}, payments: map[string]*cardPayment{}}
	d.AwaitVoters("ash", "chi", "dal", "sea", "sjc")
	c.awaitDay(0)
	for _, name := range cardNames {
		c.do("OPEN", name, 3000, "DAILY", 300, "MONTHLY", 900, "CEILING", 3060, "ZONE", time.Now().In(zone).Format("-07:00"))
		c.model.accounts[name] = &cardAccount{available: 3000, daily: 300, monthly: 900, ceiling: 3060, date: c.model.today}
	}
	const steps = 100
	c.run(steps)
	for _, change := range []struct {
		by   string
		days int
	}{{"24h", 1}, {"-24h", 0}, {"768h", 32}} {
		stepClocks(d, change.by)
		c.awaitDay(change.days)
		c.run(steps)
	}
	for range 2 {
		d.Fault("kill", awaitLeader(d))
		c.run(steps)
	}
	mustRun(t, "backup", backup, "--plain", "--dir", d.Dir)
	d.Stop(syscall.SIGTERM)

	d = demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
	operate(t, d, "resume-expiry", "Holds expire")
	c.client = d.Client("nyc")
	c.awaitDay(0)
	c.run(steps)
	succeed(t, "audit", "--work", filepath.Join(t.TempDir(), "work"), "--dir", d.Dir)
	for _, outcome := range []string{"", "LIMIT", "CEILING", "EXCEEDS", "SETTLED"} {
		if c.seen[outcome] == 0 {
			t.Errorf("no command had the outcome %q: %v", outcome, c.seen)
		}
	}
}
