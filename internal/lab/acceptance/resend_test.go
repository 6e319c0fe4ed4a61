package acceptance

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

const resendingClients, resendingRounds = 16, 6

// acknowledged is a line in a client's own record.
type acknowledged struct {
	at      time.Time
	named   string // the parts that succeeded, with every amount; semicolons divide them
	ordered string // the hold or the altered account, within which the order counts
	counted string // the id of its payment, if it also has a write without an id
	first   string // as it was sent, if it had ALL
}

// shopper is a client with an account of its own, which it keeps at about zero. So nearly every write needs an earlier one.
type shopper struct {
	t      *testing.T
	client *redis.Client
	number int
	record []acknowledged
}

func (s *shopper) spell(round int, text string) string {
	next := (s.number + 1) % resendingClients
	return strings.NewReplacer("#", fmt.Sprintf("-%d-%d", s.number, round), "ME", fmt.Sprint("shopper", s.number), "NEXT", fmt.Sprint("friend", next), "FRIEND", fmt.Sprint("friend", s.number)).Replace(text)
}

func (s *shopper) shop(round int) {
	const payScript = "redis.call('TRANSFER',KEYS[1],KEYS[2],KEYS[3],5);return(redis.call('INCRBY',KEYS[4],5))"
	sweep := func(first, later string) string {
		return "POST rest# LEGS ME purse# " + first + strings.Repeat(" ME shop "+later, 52)
	}
	for _, w := range []struct {
		sent []string
		acknowledged
	}{
		{[]string{"OPEN purse# 0 CEILING 12"}, acknowledged{}},
		{[]string{"TRANSFER topup# bank ME 100"}, acknowledged{}},
		{[]string{"HOLD ride# ME shop 50 EX 3600"}, acknowledged{ordered: "ride#"}},
		{[]string{"ADJUST more# ride# 70"}, acknowledged{ordered: "ride#"}},
		{[]string{"POST fare# HOLD ride# KEEP LEGS ME shop 10 ME bank 0"}, acknowledged{ordered: "ride#"}},
		{[]string{"CAPTURE ride#"}, acknowledged{ordered: "ride#", named: "CAPTURE ride# 60"}},
		{[]string{"TRANSFER buy# ME shop 20", "TRANSFER tip# purse# shop 1", "INCRBY spent-ME 20"}, acknowledged{counted: "buy#", named: "TRANSFER buy# ME shop 20;INCRBY spent-ME 20"}},
		{[]string{"POST back# REFUND buy# LEGS shop ME 7"}, acknowledged{}},
		{[]string{"EVAL " + payScript + " 4 fee# ME shop fees-ME"}, acknowledged{counted: "fee#", named: "TRANSFER fee# ME shop 5;INCRBY fees-ME 5"}},
		{[]string{sweep("ALL", "ALL")}, acknowledged{first: sweep("ALL", "ALL"), named: sweep("12", "0")}},
		{[]string{"TRANSFER gift# purse# NEXT 12"}, acknowledged{}},
		{[]string{"ALTER freeze# purse# STATE FROZEN"}, acknowledged{ordered: "purse#"}},
		{[]string{"ALTER close# purse# STATE CLOSED"}, acknowledged{ordered: "purse#"}},
	} {
		parts := strings.Split(s.spell(round, strings.Join(w.sent, "\n")), "\n")
		for err := errUnsent; err != nil; time.Sleep(time.Millisecond) {
			err = transact(s.t.Context(), s.client, parts)
			if len(parts) > 1 && redis.HasErrorPrefix(err, "NOFUNDS") { // the tip
				break
			}
			if err != nil && !redis.HasErrorPrefix(err, "UNAVAILABLE") {
				s.t.Errorf("%q: %v", parts, err)
				return
			}
		}
		if w.named == "" {
			w.named = w.sent[0]
		}
		s.record = append(s.record, acknowledged{time.Now(), s.spell(round, w.named), s.spell(round, w.ordered), s.spell(round, w.counted), s.spell(round, w.first)})
	}
}

var errUnsent = errors.New("not sent yet")

// resend follows steps 2 to 4 and the table. It goes backwards wherever the runbook lets it.
func (s *shopper) resend(ctx context.Context, since time.Time, succeeded func()) {
	list := slices.DeleteFunc(s.record, func(w acknowledged) bool { return w.at.Before(since) })
	for len(list) > 0 && ctx.Err() == nil {
		for i := len(list) - 1; i >= 0; i-- {
			w := list[i]
			if w.ordered != "" && slices.ContainsFunc(list[:i], func(earlier acknowledged) bool { return earlier.ordered == w.ordered }) {
				continue
			}
			switch err := s.resendOne(ctx, w); {
			case err == nil:
				list = slices.Delete(list, i, i+1)
				succeeded()
			case !redis.HasErrorPrefix(err, "UNAVAILABLE") && !redis.HasErrorPrefix(err, "UNKNOWN"):
				s.t.Errorf("%s: %v", w.named, err)
				return
			}
		}
	}
	if len(list) > 0 {
		s.t.Errorf("%s has never succeeded", list[0].named)
	}
}

func (s *shopper) resendOne(ctx context.Context, w acknowledged) error {
	if w.counted != "" {
		if err := s.client.Do(ctx, "LOOKUP", w.counted).Err(); err != redis.Nil {
			return err
		}
	}
	err := transact(ctx, s.client, strings.Split("RESEND;"+w.named, ";"))
	if err != nil && w.first != "" && strings.Contains(err.Error(), "IDCONFLICT") {
		return transact(ctx, s.client, []string{w.first})
	}
	return err
}

// transact sends commands as one MULTI, and gives the first error.
func transact(ctx context.Context, client *redis.Client, commands []string) error {
	transaction := client.TxPipeline()
	for _, command := range commands {
		var args []any
		for word := range strings.FieldsSeq(command) {
			args = append(args, word)
		}
		transaction.Do(ctx, args...)
	}
	_, err := transaction.Exec(ctx)
	return err
}

func allAtOnce(shoppers []*shopper, d *demotest.Demo, do func(*shopper)) (wait func()) {
	var group sync.WaitGroup
	for i, s := range shoppers {
		s.client = d.Client([]string{"nyc", "den", "lax"}[i%3])
		group.Go(func() { do(s) })
	}
	return group.Wait
}

// booksOfShoppers reads every account and every counter.
func booksOfShoppers(d *demotest.Demo, shoppers []*shopper) (books []string) {
	reads := []string{"ACCOUNT bank", "ACCOUNT shop"}
	for _, s := range shoppers {
		reads = append(reads, strings.Split(s.spell(0, "ACCOUNT ME;ACCOUNT FRIEND;MGET spent-ME fees-ME"), ";")...)
		for round := range resendingRounds {
			reads = append(reads, s.spell(round, "ACCOUNT purse#"))
		}
	}
	for _, read := range reads {
		books = append(books, read+": "+d.Do(read))
	}
	return books
}

func TestTheRunbookForResendingRestoresTheBooks(t *testing.T) {
	t.Parallel()
	_, runbook, _ := strings.Cut(readFromRepository(t, "docs/runbooks.md"), "\n## HoldoutExpiryPaused\n")
	runbook, _, _ = strings.Cut(runbook, "\n## ")
	followed := []string{"Finish any upgrade.", "List the writes that succeeded.", "Name every amount.", "Send each with RESEND.", "Resume expiry."}
	if steps := findAll(`(?m)^\d+\. \*\*(.+?)\*\*`, runbook); !slices.Equal(slices.Sorted(slices.Values(steps)), slices.Sorted(slices.Values(followed))) {
		t.Fatalf("the runbook has the steps %q, but this test follows %q", steps, followed)
	}

	old, backup := demotest.Start(t, "--no-delay", "--stores=1"), filepath.Join(t.TempDir(), "backup")
	expect(t, old.Client("nyc"), "OPEN bank 0 UNLIMITED", 1)
	expect(t, old.Client("nyc"), "OPEN shop 0", 1)
	var shoppers []*shopper
	for i := range resendingClients {
		shoppers = append(shoppers, &shopper{t: t, number: i})
		expect(t, old.Client("nyc"), shoppers[i].spell(0, "OPEN ME 0"), 1)
		expect(t, old.Client("nyc"), shoppers[i].spell(0, "OPEN FRIEND 0"), 1)
	}
	allAtOnce(shoppers, old, func(s *shopper) { s.shop(0) })()
	wait := allAtOnce(shoppers, old, func(s *shopper) { s.shop(1); s.shop(2) })
	mustRun(t, "backup", backup, "--plain", "--dir", old.Dir)
	wait()
	allAtOnce(shoppers, old, func(s *shopper) {
		for round := 3; round < resendingRounds; round++ {
			s.shop(round)
		}
	})()
	want := booksOfShoppers(old, shoppers)
	old.Stop(syscall.SIGTERM)

	const clocksMayDiffer = 5 * time.Second
	verified, err := demotest.Run(t, "backup", "verify", backup)
	must(t, err)
	named, err := time.Parse(time.RFC3339, strings.Join(findAll(`(\d{4}-\d\d-\d\dT[\d:]+Z)`, verified), " "))
	must(t, err)

	d := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
	d.AwaitVoters("ash", "chi", "dal", "sea", "sjc")
	leader := d.AwaitStatus("the warning", func(s admin.Status) bool { return s.Leader != "" && warnsOf(s, "HoldoutExpiryPaused") }).Leader
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var successes atomic.Int64
	const beforeFailover = 10 * resendingClients
	underWay, stopped := make(chan struct{}), make(chan struct{})
	wait = allAtOnce(shoppers, d, func(s *shopper) {
		s.resend(ctx, named.Add(-clocksMayDiffer), func() {
			if n := successes.Add(1); n == beforeFailover {
				close(underWay)
			} else if n > 2*beforeFailover {
				<-stopped // so that the failover has writes on both sides, however slow this test is
			}
		})
	})
	select {
	case <-underWay:
	case <-ctx.Done():
	}
	for _, p := range d.Manifest().Processes {
		if p.Name.Place() == leader {
			must(t, syscall.Kill(p.PID, syscall.SIGSTOP))
		}
	}
	close(stopped)
	d.Fault("kill", leader)
	wait()

	operate(t, d, "resume-expiry", "Holds expire")
	for i, got := range booksOfShoppers(d, shoppers) {
		if got != want[i] {
			t.Errorf("%s, want %s", got, want[i])
		}
	}
	expect(t, d.Client("nyc"), "BALANCE shop", fmt.Sprintf("[[%d 0]]", 88*resendingClients*resendingRounds))
	mustRun(t, "audit", "--dir", d.Dir)
}

func TestRESENDAnywhereButFirstInAMULTIDiscardsIt(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores=1")
	client := d.Client("nyc")
	expect(t, client, "OPEN a 0", 1)
	expect(t, client, "OPEN b 0", 1)
	expectError(t, client, "RESEND", "ERR RESEND must be the first command of a MULTI")
	expectError(t, client, "EVAL return(redis.call('RESEND')) 0", "ERR This Redis command is not allowed from script")
	for _, before := range []string{"PING", "INCR n", "RESEND"} {
		if err := transact(t.Context(), client, []string{before, "RESEND", "TRANSFER t a b 1"}); !redis.HasErrorPrefix(err, "EXECABORT") {
			t.Errorf("after %s, RESEND gives %v", before, err)
		}
	}
	must(t, transact(t.Context(), client, []string{"RESEND"}))
	expect(t, client, "BALANCE a b", "[[0 0] [0 0]]")
}
