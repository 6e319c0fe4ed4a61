package acceptance

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/net/adminrpc"
)

const (
	repository = "../../.."
	alertsFile = "deploy/prometheus/alerts.yml"
)

func readFromRepository(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(repository, path))
	must(t, err)
	return string(text)
}

// findAll gives the first group of each match, sorted, once each.
func findAll(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func alertNames(t *testing.T) []string {
	return findAll(`alert: (\w+)`, readFromRepository(t, alertsFile))
}

func TestEveryAlertHasARunbook(t *testing.T) {
	alerts, runbooks := alertNames(t), findAll(`(?m)^## (Holdout\w+)$`, readFromRepository(t, "docs/runbooks.md"))
	if len(alerts) == 0 || !slices.Equal(alerts, runbooks) {
		t.Errorf("the alerts are %v,\nbut the runbooks %v", alerts, runbooks)
	}
	sources, _ := filepath.Glob(filepath.Join(repository, "internal/operator/admin/*.go"))
	for _, source := range sources {
		for _, cited := range findAll(`\b(Holdout[A-Z]\w+)`, readFromRepository(t, strings.TrimPrefix(source, repository))) {
			if !slices.Contains(runbooks, cited) {
				t.Errorf("%s sends the operator to %s, which is no runbook", source, cited)
			}
		}
	}
}

// scrape maps each series to its values, in the notation of Prometheus's unit tests.
type scrape map[string]string

// scrapeAll asks every process as Prometheus would, and has each value stand for five hours.
func scrapeAll(t *testing.T, client *adminrpc.Client) scrape {
	t.Helper()
	all := scrape{}
	for _, p := range client.Cluster.Processes() {
		up := fmt.Sprintf(`up{job="holdout",cluster=%q,process=%q}`, client.Cluster.Name, p)
		body, err := client.Do(t.Context(), p, http.MethodGet, "/metrics", nil)
		if all[up] = steady("0"); err != nil {
			continue
		}
		text, err := io.ReadAll(body)
		body.Close()
		must(t, err)
		all[up] = steady("1")
		for line := range strings.Lines(string(text)) {
			if series, value, _ := strings.Cut(strings.TrimSpace(line), "} "); strings.HasPrefix(line, "holdout_") {
				all[series+"}"] = steady(value)
			}
		}
	}
	return all
}

// awaitScrape gives a scrape in which each pattern matches some series, and all of those have its value.
// The alerts are tried on one instant made to last for hours, so what a status said before it counts for nothing.
func awaitScrape(t *testing.T, client *adminrpc.Client, want map[string]string) (s scrape) {
	t.Helper()
	demotest.Await(t, "the metrics to settle", func() error {
		s = scrapeAll(t, client)
		for pattern, value := range want {
			matching := findAll("(?m)("+pattern+".*)", s.series())
			if len(matching) == 0 || slices.ContainsFunc(matching, func(series string) bool { return s[series] != steady(value) }) {
				return fmt.Errorf("%s should all be %s, of %v", pattern, value, matching)
			}
		}
		return nil
	})
	return s
}

func steady(value string) string { return value + "+0x300" }

// series names them, one a line.
func (s scrape) series() string { return strings.Join(slices.Collect(maps.Keys(s)), "\n") }

// with replaces the values of the series that match a pattern, of which there must be some.
func (s scrape) with(t *testing.T, pattern, values string) scrape {
	t.Helper()
	changed, matches := maps.Clone(s), regexp.MustCompile(pattern)
	found := false
	for series := range s {
		if matches.MatchString(series) {
			changed[series], found = values, true
		}
	}
	if !found {
		t.Fatalf("no process exports %s", pattern)
	}
	return changed
}

// expectAlerts has Prometheus's own engine run the rules, and compares all that fire after so many minutes.
func expectAlerts(t *testing.T, s scrape, minutes int, want ...string) {
	t.Helper()
	demotest.Require(t, "promtool")
	rules := readFromRepository(t, alertsFile)
	type object = map[string]any
	input, samples := []object{}, []object{}
	// The machine that runs the test may well have a full disk.
	for series, values := range s.with(t, `^holdout_disk_size_bytes`, steady("1000")) {
		if name, _, _ := strings.Cut(series, "{"); strings.Contains(rules, name) {
			input = append(input, object{"series": series, "values": values})
		}
	}
	for _, alert := range want {
		samples = append(samples, object{"labels": fmt.Sprintf(`{alertname=%q}`, alert), "value": 1})
	}
	firing := object{"expr": `group by (alertname) (ALERTS{alertstate="firing"})`, "eval_time": fmt.Sprint(minutes, "m"), "exp_samples": samples}
	rulesPath, _ := filepath.Abs(filepath.Join(repository, alertsFile))
	step := "1m"
	if minutes > 24*60 { // a week of minutes would take 20 s
		step = "1h"
	}
	text, err := json.Marshal(object{ // JSON is YAML too
		"rule_files": []string{rulesPath}, "evaluation_interval": step,
		"tests": []object{{"interval": "1m", "input_series": input, "promql_expr_test": []object{firing}}},
	})
	must(t, err)
	file := filepath.Join(t.TempDir(), "test.yml")
	must(t, os.WriteFile(file, text, 0o644))
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", file).CombinedOutput(); err != nil {
		t.Errorf("want the alerts %v: %v\n%s", want, err, output)
	}
}

// provocations make one alert fire each, by changing one thing in a healthy cluster's real metrics.
var provocations = map[string]struct {
	series, values string
	minutes        int
}{
	"HoldoutNotWritable":         {`^holdout_gateway_writable`, steady("0"), 2},
	"HoldoutNeedsVouching":       {`^holdout_log_needs_vouching.*ash`, steady("1"), 2},
	"HoldoutGatewayRefusing":     {`^holdout_gateway_writable.*nyc`, steady("0"), 2},
	"HoldoutCommandsFailing":     {`^holdout_gateway_failures_total.*unknown.*nyc`, "0+1x20", 9},
	"HoldoutClientHeldBack":      {`^holdout_gateway_holding_back.*nyc`, steady("1"), 11},
	"HoldoutWritesSlow":          {`^holdout_gateway_wait_seconds_bucket.*"write".*le="(1|1.5|2|3|5|10|\+Inf)"`, "1000+1000x20", 9},
	"HoldoutNoSiteToSpare":       {`^holdout_cluster_can_lose_sites`, steady("0"), 2},
	"HoldoutNoRegionToSpare":     {`^holdout_cluster_can_lose_regions`, steady("0"), 2},
	"HoldoutSiteNotVoting":       {`^holdout_site_voting.*site="sea"`, steady("0"), 2},
	"HoldoutSiteLeftDrained":     {`^holdout_site_drained.*site="sea"`, steady("1"), 250},
	"HoldoutWitnessMissing":      {`^holdout_witness_seated.*lax`, steady("0"), 3},
	"HoldoutUnstable":            {`^holdout_log_term`, "0+1x40", 30},
	"HoldoutCopiesDisagree":      {`^holdout_scrub_disputed_partitions`, steady("1"), 1},
	"HoldoutCopyWasWrong":        {`^holdout_scrub_repairs_total`, "0+0x5 1+0x20", 9},
	"HoldoutScrubOverdue":        {`^holdout_scrub_finished_timestamp_seconds`, steady("1"), 7*24*60 + 60},
	"HoldoutProcessDown":         {`^up.*sea/store-0`, steady("0"), 2},
	"HoldoutLinkCut":             {`^holdout_link_up.*peer="nyc".*sea/log`, steady("0"), 2},
	"HoldoutStoreNotServing":     {`^holdout_store_serving.*sea`, steady("0"), 2},
	"HoldoutCopyStalled":         {`^holdout_store_missing_partitions.*sea`, steady("7"), 9},
	"HoldoutLogFilling":          {`^holdout_log_kept_for_store.*sea`, steady("1"), 3},
	"HoldoutLogNearlyFull":       {`^holdout_log_room_seconds.*sea`, steady("600"), 2},
	"HoldoutDiskFilling":         {`^holdout_disk_free_bytes.*sea`, steady("50"), 6},
	"HoldoutReleaseTooOld":       {`^holdout_format_newest.*sea`, steady("1"), 2},
	"HoldoutUpgradeUnfinished":   {`^holdout_format_newest.*sea`, steady("99"), 250},
	"HoldoutRetentionDiffers":    {`^holdout_cluster_id_retention_differing_processes`, steady("1"), 250},
	"HoldoutExpiryPaused":        {`^holdout_cluster_expiry_paused`, steady("1"), 20},
	"HoldoutBackupBehind":        {`^holdout_backup_enabled`, steady("1"), 4},
	"HoldoutBackupFailing":       {`^holdout_backup_failing.*sea`, steady("1"), 6},
	"HoldoutCertificateExpiring": {`^holdout_certificate_expiry_timestamp_seconds.*sea`, steady("86400"), 1},
	"HoldoutKeysRejected":        {`^holdout_keys_rejected.*sea`, steady("1"), 6},
	"HoldoutLoginsFailing":       {`^holdout_gateway_failed_logins_total.*nyc`, "0+60x30", 20},
}

// checkRules holds the rules to what a healthy cluster exports. Users' queries name the metrics, so it also holds those to a list.
func checkRules(t *testing.T, healthy scrape) {
	exported := findAll(`(?m)^(holdout_\w+)`, healthy.series())
	for _, name := range findAll(`\b(holdout_\w+)`, readFromRepository(t, alertsFile)) {
		if !slices.Contains(exported, name) {
			t.Errorf("a rule uses %s, which no process exports", name)
		}
	}
	families := findAll(`(?m)^(\w+?)(_bucket|_sum|_count)?$`, strings.Join(exported, "\n"))
	if listed := findAll(`(?m)^(holdout_\w+)`, readFromRepository(t, "internal/lab/acceptance/testdata/metrics.txt")); !slices.Equal(listed, families) {
		t.Errorf("testdata/metrics.txt lists %v,\nbut the processes export %v", listed, families)
	}
	t.Run("none fires", func(t *testing.T) { expectAlerts(t, healthy, 30) })
	for _, alert := range alertNames(t) {
		t.Run(alert, func(t *testing.T) {
			p, ok := provocations[alert]
			if !ok {
				t.Fatal("nothing shows that it can fire")
			}
			expectAlerts(t, healthy.with(t, p.series, p.values), p.minutes, alert)
		})
	}
}
