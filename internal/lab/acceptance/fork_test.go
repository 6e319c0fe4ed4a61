package acceptance

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/lab/demotest"
)

// feedOf lists the cursors of all postings, and checks that the statement of the payee has as many.
func feedOf(t *testing.T, d *demotest.Demo) (cursors []string) {
	t.Helper()
	client := d.Client("nyc")
	demotest.Await(t, "the feed", func() error {
		postings, err := client.XRange(t.Context(), "postings", "-", "+").Result()
		for _, p := range postings {
			cursors = append(cursors, p.ID)
		}
		return err
	})
	if statement, err := client.Do(t.Context(), "STATEMENT", "bob").Slice(); err != nil || len(statement) != len(cursors)-1 {
		t.Fatalf("the feed has %v, and the statement %v, %v", cursors, statement, err)
	}
	return cursors
}

// expectFork checks a cluster that has kept some postings and lost others, before and after it has used the lost numbers again.
func expectFork(t *testing.T, d *demotest.Demo, kept, lost []string) {
	t.Helper()
	for made := range len(lost) + 2 {
		feed := feedOf(t, d)
		if len(feed) != len(kept)+made || !slices.Equal(feed[:len(kept)], kept) {
			t.Fatalf("the feed has %v, want %v and %d more", feed, kept, made)
		}
		for _, cursor := range lost {
			for _, command := range []string{"XREAD STREAMS postings " + cursor, "XRANGE postings " + cursor + " +", "ACCOUNT bob AT " + cursor, "STATEMENT bob AFTER " + cursor, "FIND order ASC AFTER " + cursor} {
				if got := d.Do(command); !strings.HasPrefix(got, "FORKED") {
					t.Errorf("after %d new postings, %s gave %s", made, command, got)
				}
			}
		}
		expectPast(t, d, "bob", feed[len(feed)-1], fmt.Sprintf("map[asset: available:%d held:0]", 30+made))
		expectPast(t, d, "bob", kept[len(kept)-1], "map[asset: available:30 held:0]")
		after, err := d.Client("nyc").XRange(t.Context(), "postings", "("+kept[len(kept)-1], "+").Result()
		if err != nil || len(after) != made {
			t.Errorf("after the last cursor that was kept come %v, %v; want %d postings", after, err, made)
		}
		if got := d.Do(fmt.Sprintf("TRANSFER new-%d alice bob 1", made)); strings.ContainsAny(got, " ") {
			t.Fatal(got)
		}
	}
}

func TestACursorThatARecoveryOrARestoreGaveUpIsForked(t *testing.T) {
	t.Parallel()
	d := demotest.Start(t, "--no-delay", "--stores=1")
	d.AwaitVoters("ash", "chi", "dal", "sea", "sjc")
	client := d.Client("nyc")
	expect(t, client, "OPEN alice 100", 1)
	expect(t, client, "OPEN bob 0", 1)
	expect(t, client, "TRANSFER kept alice bob 30", 70)
	kept, backup := feedOf(t, d), filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", backup, "--plain", "--dir", d.Dir)
	demotest.Await(t, "sea to have the payment", func() error {
		if writes := logStatus(t, d, "sea").Sites["sea"].Writes; writes < 3 {
			return fmt.Errorf("it has %d writes", writes)
		}
		return nil
	})
	d.Fault("kill", "sea")
	expect(t, client, "TRANSFER lost alice bob 1 alice bob 2", 67)
	lost := feedOf(t, d)[len(kept):]

	killAtOnce(t, d, "ash", "chi", "dal", "sjc")
	d.Fault("start", "sea")
	awaitStores(t, d, "sea")
	cmd := demotest.Command(t, "recover", "--dir", d.Dir, "--destroyed", "ash,chi,dal,sjc")
	cmd.Stdin = strings.NewReader("recover from sea\n")
	if recovery := demotest.Spawn(t, cmd); recovery.Wait() != nil {
		t.Fatal(recovery.Output())
	}
	expectFork(t, d, kept, lost)
	d.Stop(syscall.SIGTERM)

	expectFork(t, demotest.Start(t, "--no-delay", "--stores=2", "--restore", backup), kept, lost)
}
