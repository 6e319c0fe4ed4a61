package upgrades

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// One site after another is converted beside the real release 1.3.0, and the first goes back.
func TestStoresAreConvertedSiteBySiteAndCanGoBackOnlyOnAnEmptyFolder(t *testing.T) {
	t.Parallel()
	old, next, link := releaseBefore(t, format.Fifth), demotest.Binary(t), filepath.Join(t.TempDir(), "holdout")
	install := func(binary string) {
		os.Remove(link)
		must(t, os.Symlink(binary, link))
	}
	install(old)
	d := demotest.Start(t, "--no-delay", "--stores=1", "--binary", link)
	d.AwaitWhole()
	const accounts = 300
	for i := range accounts {
		expect(t, d, fmt.Sprint("OPEN a", i, " 100"), "1")
	}
	payments := 0
	restart := func(p cluster.Process, binary string, whileDown func(dir string)) {
		says(t, next, true, "may be stopped", "safe-to-stop", string(p), "--wait=2m", "--dir", d.Dir)
		dir := d.Process(p).Dir
		d.Fault("stop", string(p))
		payments++
		expect(t, d, fmt.Sprintf("TRANSFER t%d a0 a%[1]d 1", payments), fmt.Sprint(100-payments))
		whileDown(dir)
		install(binary)
		d.Fault("start", string(p))
	}
	mayUpgrade := func(site string, may bool, words string, flags ...string) {
		t.Helper()
		says(t, next, may, words, append([]string{"safe-to-stop", site + "/log", "--upgrading", "--wait=2m", "--dir", d.Dir}, flags...)...)
	}
	agree := func() {
		t.Helper()
		says(t, next, true, "may be stopped", "safe-to-stop", "nyc/gateway", "--wait=2m", "--dir", d.Dir)
		says(t, next, true, "Compared 1280 copies of 256 partitions", "scrub", "--dir", d.Dir)
		says(t, next, true, "no copies differed", "scrub", "--last", "--dir", d.Dir)
	}
	untouched := func(string) {}

	restart("sea/store-0", next, untouched)
	mayUpgrade("sjc", true, "Comparing the converted stores of sea")
	for _, p := range []cluster.Process{"sjc/store-0", "dal/store-0", "chi/store-0"} {
		restart(p, next, untouched)
	}
	mayUpgrade("ash", false, "--last-site")
	mayUpgrade("ash", true, "may be stopped", "--last-site")
	agree()
	d.AwaitStatus("the active format to stay", func(s admin.Status) bool {
		return s.Writable && !slices.ContainsFunc(d.Cluster().Processes(), func(p cluster.Process) bool { return s.Software.Processes[p].Format != format.Fourth })
	})

	restart("sea/store-0", old, func(dir string) {
		serve := []string{"serve", "sea/store-0", "--cluster", demo.ClusterFile(d.Dir), "--dir", dir}
		before, _ := filepath.Glob(filepath.Join(dir, "data", "*.s*"))
		says(t, old, false, "unsupported format 9", serve...)
		forgetFormat(t, filepath.Join(dir, "identity.json"))
		says(t, old, false, "malformed", serve...)
		if after, _ := filepath.Glob(filepath.Join(dir, "data", "*.s*")); !slices.Equal(before, after) || len(after) < 2 {
			t.Errorf("the old release left %v of %v", after, before)
		}
		must(t, os.RemoveAll(dir))
	})
	restart("chi/store-0", next, func(dir string) { must(t, os.RemoveAll(dir)) }) // it copies from both releases
	agree()
	expect(t, d, "BALANCE a0 a1 a299", fmt.Sprintf("[[%d 0] [101 0] [100 0]]", 100-payments))
}

// forgetFormat does what an operator would who had to write a damaged identity anew.
func forgetFormat(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	must(t, err)
	var identity map[string]any
	must(t, json.Unmarshal(text, &identity))
	identity["format"] = format.Fourth
	delete(identity, "active_format")
	text, _ = json.Marshal(identity)
	must(t, os.WriteFile(path, text, 0o600))
}
