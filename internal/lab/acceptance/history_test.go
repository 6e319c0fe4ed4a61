package acceptance

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/s3test"
	"holdout/internal/operator/admin"
	"holdout/internal/resp"
)

// restartWith gives a secure demo other retentions.
func restartWith(t *testing.T, d *demotest.Demo, ids, postings time.Duration) {
	d.Stop(syscall.SIGTERM)
	c := d.Cluster().Clone()
	c.Settings.IDRetention, c.Settings.PostingRetention = ids, postings
	text, err := c.Marshal()
	must(t, errors.Join(err, os.WriteFile(filepath.Join(d.Dir, "cluster.toml"), text, 0o600)))
	d.Start("--no-delay", "--secure")
	d.AwaitWhole()
	d.AwaitStatus("the new retentions", func(s admin.Status) bool {
		return s.Entries["nyc"].Writable && s.IDRetention.Seconds == ids.Seconds() && s.PostingRetention.Seconds == max(ids, postings).Seconds()
	})
	awaitWrite(t, d)
}

// awaitWrite outlasts the time for which a gateway refuses commands after a start that took half of id_retention.
func awaitWrite(t *testing.T, d *demotest.Demo) {
	client := d.Client("nyc")
	demotest.Await(t, "a write", func() error { return client.Set(t.Context(), "ready", 1, 0).Err() })
}

// sealOfFeed hashes the feed as docs/finance.md defines it.
func sealOfFeed(t *testing.T, client *redis.Client) (seal string) {
	items, err := client.Do(t.Context(), "XRANGE", "postings", "-", "+").Slice()
	must(t, err)
	var hash [sha256.Size]byte
	for _, item := range items {
		cursor, pairs := item.([]any)[0].(string), item.([]any)[1].([]any)
		b := resp.AppendArray(resp.AppendBulk(resp.AppendArray(hash[:], 2), cursor), len(pairs))
		for _, text := range pairs {
			b = resp.AppendBulk(b, text.(string))
		}
		hash = sha256.Sum256(b)
		seal = fmt.Sprintf("%s:%x", cursor, hash)
	}
	return seal
}

func TestPostingsOutliveTheirIDsTheirSnapshotsAndTheirCluster(t *testing.T) {
	t.Parallel()
	const short, years = 10 * time.Second, 7 * 365 * 24 * time.Hour
	server, dir := s3test.Start(t), t.TempDir()
	location, key := server.URL("kestrel"), filepath.Join(dir, "backup.key")
	d := demotest.Start(t, "--no-delay", "--secure", "--backup-to", location, "--recipient", strings.TrimSpace(mustRun(t, "backup", "keygen", key)))
	restartWith(t, d, short, years)
	client := d.Client("nyc")
	expect(t, client, "OPEN alice 100 DAILY 1000", 1)
	expect(t, client, "OPEN shop 0", 1)
	at := pairsOf(t, client, "POST order REF basket MEMO =1 LEGS alice shop 30 alice shop 10")["cursor"]
	pairsOf(t, client, "POST early REFUND order AT "+at+" LEGS shop alice 5")
	demotest.Await(t, "the ids to be forgotten", func() error {
		if lookup := client.Do(t.Context(), "LOOKUP", "early"); lookup.Err() != redis.Nil {
			return errors.New(lookup.String())
		}
		return nil
	})
	expectError(t, client, "POST plain REFUND order LEGS shop alice 1", "NOORIGINAL")
	expect(t, client, "TRANSFER order alice shop 50", 15)
	const refund = "return redis.call('POST', KEYS[1], 'REFUND', KEYS[2], 'AT', ARGV[1], 'LEGS', KEYS[3], KEYS[4], ARGV[2])"
	must(t, client.Eval(t.Context(), refund, []string{"late", "order", "shop", "alice"}, at, 30).Err())
	expectError(t, client, "POST more REFUND order AT "+at+" LEGS shop alice 6", "EXCEEDS")
	mustRun(t, "backup", "--dir", d.Dir)
	mustRun(t, "scrub", "--dir", d.Dir)

	restored := demotest.Start(t, "--no-delay", "--stores=1", "--restore", location, "--identity", key)
	mustRun(t, "resume-expiry", "--dir", restored.Dir)
	awaitWrite(t, restored)
	expectError(t, restored.Client("nyc"), "POST again REFUND order AT "+at+" LEGS shop alice 6", "EXCEEDS")
	pairsOf(t, restored.Client("nyc"), "POST rest REFUND order AT "+at+" LEGS shop alice 5")
	if inForce := restored.StatusFromLeader().PostingRetention.Seconds; inForce != years.Seconds() {
		t.Errorf("the restored cluster keeps postings for %v s", inForce)
	}
	restored.Stop(syscall.SIGTERM)

	// An auditor has the certificate and a login, and no cluster file.
	mustRun(t, "user", "add", "auditor", "--role", "read-only", "--dir", d.Dir)
	authority, err := os.ReadFile(d.Office().Keys.AuthorityFile())
	must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "authority.crt"), authority, 0o600)))
	auditor := func(args ...string) []string {
		return append(args, "--quiet", "--gateway", d.Manifest().Gateways["nyc"], "--keys", dir, "--user", "auditor", "--secret-file", d.Office().SecretFile("auditor"))
	}
	demotest.Await(t, "the gateway to know the auditor", func() error {
		_, err := demotest.Run(t, auditor("audit", "--work", filepath.Join(dir, "audit"))...)
		return err
	})
	mustRun(t, auditor("export", "postings", filepath.Join(dir, "live.csv"))...)
	must(t, os.WriteFile(filepath.Join(dir, "bank.csv"), []byte("id,amount\norder,90\nearly,-5\nlate,-30\n"), 0o600))
	mustRun(t, auditor("reconcile", filepath.Join(dir, "bank.csv"), "--work", filepath.Join(dir, "reconcile"))...)
	sealed := strings.TrimSpace(mustRun(t, auditor("seal")...))
	if want := sealOfFeed(t, d.Client("nyc")); sealed != want {
		t.Errorf("the seal is %s, want %s", sealed, want)
	}

	restartWith(t, d, short, short)
	client = d.Client("nyc")
	demotest.Await(t, "the postings to lapse", func() error {
		if kept, err := client.XLen(t.Context(), "postings").Result(); err != nil || kept > 0 {
			return errors.Join(err, io.ErrNoProgress)
		}
		return nil
	})
	expectError(t, client, "POST lapsed REFUND order AT "+at+" LEGS shop alice 1", "NOORIGINAL")
	expectRefusal(t, "TRIMMED", auditor("seal")...)
	mustRun(t, "backup", "--dir", d.Dir)
	demotest.Await(t, "the first snapshot to be pruned", func() error {
		if said := mustRun(t, "backup", "prune", location, "--keep", "0", "--keep-postings", "7y"); strings.HasPrefix(said, "Deleted 0 snapshots") {
			return errors.New(said)
		}
		return nil
	})
	d.Stop(syscall.SIGTERM)

	mustRun(t, "backup", "prune", location, "--keep", "0")
	archive := func(args ...string) []string {
		return append(args, "--quiet", "--repository", location, "--identity", key)
	}
	mustRun(t, archive("export", "postings", filepath.Join(dir, "archived.csv"))...)
	live, _ := os.ReadFile(filepath.Join(dir, "live.csv"))
	if archived, err := os.ReadFile(filepath.Join(dir, "archived.csv")); string(archived) != string(live) || strings.Count(string(live), "\n") != 8 {
		t.Errorf("the repository gives (%v)\n%s\nand the cluster gave\n%s", err, archived, live)
	}
	mustRun(t, archive("seal", "--check", sealed)...)
	expectRefusal(t, "the seal differs", archive("seal", "--after", at, "--check", sealed)...)
	if said := mustRun(t, "backup", "verify", location, "--identity", key); !strings.Contains(said, " 1 to 7\n") || strings.Contains(said, "HOLE") {
		t.Errorf("verify says:\n%s", said)
	}
}
