package acceptance

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/demotest"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
)

// checkScrub needs a demo that was restored from the backup. It gives one site a
// forged copy of that, which the site's log then brings up to date as any other.
func checkScrub(t *testing.T, d *demotest.Demo, backup string) {
	client := d.Client("nyc")
	forged, planted := forge(t, backup)
	tellers := startTellersExcusing(t, client, "after", refusalsIn(d, planted))
	c := d.Cluster()
	c.RestoredFrom = forged.ID
	text, err := c.Marshal()
	file := filepath.Join(t.TempDir(), "cluster.toml")
	must(t, errors.Join(err, os.WriteFile(file, text, 0o644)))
	replace := func(store cluster.Process, fill func(dir string)) {
		d.Fault("kill", string(store))
		must(t, os.RemoveAll(d.Process(store).Dir))
		fill(d.Process(store).Dir)
		d.Fault("start", string(store))
	}
	replace("sjc/store-1", func(string) {}) // with no data, it must not take the log for all there is
	mustRun(t, "safe-to-stop", "nyc/gateway", "--dir", d.Dir, "--wait", "80s")

	// With only two copies of the wrong balance's partition in service, nobody can tell which is right.
	const victim, others = "sea", "ash,dal,sjc"
	var away []string
	for site := range strings.SplitSeq(others, ",") {
		for _, p := range c.Stores(site) {
			if c.PartitionsOf(p).Has(cluster.PartitionOf(c.HashSecret, []byte("aaccount-idle"))) {
				d.Fault("stop", string(p))
				away = append(away, string(p))
			}
		}
	}
	for _, p := range c.Stores(victim) {
		replace(p, func(dir string) {
			mustRun(t, "restore", string(p), "--from", forged.Dir, "--cluster", file, "--dir", dir)
			must(t, os.Remove(filepath.Join(dir, "restored-from"))) // or the store would refuse to start, and the scrub have nothing to find
		})
	}
	mustRun(t, "safe-to-stop", "nyc/gateway", "--dir", d.Dir, "--wait", "80s", "--ignore", others)
	expectRefusal(t, "no majority", "scrub", "--dir", d.Dir)
	for _, p := range away {
		d.Fault("start", p)
	}

	var status scrubapi.Status
	demotest.Await(t, "the repairs", func() error {
		printed, _ := demotest.Run(t, "scrub", "--dir", d.Dir, "--json")
		status = scrubapi.Status{}
		if err := json.NewDecoder(strings.NewReader(printed)).Decode(&status); err != nil || status.Last.Copies < 5*cluster.Partitions || status.Last.Differing+status.Repairing+status.Disputed > 0 {
			return errors.New(printed)
		}
		return nil
	})
	for _, f := range status.Findings {
		if !planted.Has(f.Partition) || f.State == scrubapi.Repaired && slices.ContainsFunc(f.Stores, func(p cluster.Process) bool { return p.Place() != victim }) {
			t.Errorf("a false alarm: %v", f)
		}
	}
	logs, _ := filepath.Glob(filepath.Join(d.Dir, "logs", "*log.log"))
	var logged []byte
	for _, path := range logs {
		text, _ := os.ReadFile(path)
		logged = append(logged, text...)
	}
	for _, words := range []string{"other accounts on", "settled ids on sea", "keys on sea", "NO MAJORITY"} {
		if !bytes.Contains(logged, []byte(words)) {
			t.Errorf("no leader logged %q", words)
		}
	}
	for p := range planted.All() {
		if !bytes.Contains(logged, fmt.Appendf(nil, " partition=%d ", p)) {
			t.Errorf("no leader logged partition %d", p)
		}
	}

	tellers.stop()
	expectMoneyConserved(t, client)
	expect(t, client, "BALANCE account-idle", "[[7 0]]")
	expect(t, client, "TRANSFER paid alice bob 30", 70)
	expect(t, client, "EXISTS stowaway", 0)
}

// clientsNamespaces begin the keys of all that belongs in a backup.
var clientsNamespaces = []byte{
	engine.NamespaceAccount, engine.NamespaceID, engine.NamespaceKey,
	engine.NamespaceOpening, engine.NamespaceRefunds, stored.BlockNamespace, stored.EntryNamespace,
}

// forge copies a backup with a wrong balance, a missing id, an extra id and an extra key, under valid checksums.
func forge(t *testing.T, dir string) (forged *backupfile.Backup, planted cluster.PartitionSet) {
	var plants map[string][]byte
	forged = backuptest.Forge(t, dir, func(records map[string][]byte) {
		for key := range records {
			if !slices.Contains(clientsNamespaces, key[0]) || key == "kempty-soon" {
				t.Errorf("%q has leaked into the backup", key)
			}
		}
		plants = map[string][]byte{"aaccount-idle": records["abob"], "ipaid": nil, "istowaway": records["ipaid"], "kstowaway": records["klasting"]}
		maps.Copy(records, plants)
	})
	for key := range plants {
		planted.Add(cluster.PartitionOf(forged.HashSecret, []byte(key)))
	}
	return forged, planted
}
