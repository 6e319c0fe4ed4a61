package grafana

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
)

const root = "../../.."

func TestMain(m *testing.M) { demotest.MainOfOneCluster(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func read(t *testing.T, path ...string) []byte {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	must(t, err)
	return text
}

// startPrometheus sets it up as docs/monitoring.md says, but to scrape more often.
func startPrometheus(t *testing.T, d *demotest.Demo) (address string) {
	if output, err := demotest.Run(t, "user", "add", "prometheus", "--role", "monitor", "--dir", d.Dir); err != nil {
		t.Fatal(err, output)
	}
	demotest.Await(t, "every process to know the new user", func() error {
		_, err := demotest.Run(t, "cert", "status", "--dir", d.Dir)
		return err
	})
	edits := strings.NewReplacer("https://nyc.example.com:7101", d.Process("nyc/gateway").Admin, "scrape_interval: 5s", "scrape_interval: 1s")
	dir := t.TempDir()
	for name, content := range map[string][]byte{
		"prometheus.yml":    []byte(edits.Replace(string(read(t, root, "deploy/prometheus/prometheus.yml")))),
		"alerts.yml":        read(t, root, "deploy/prometheus/alerts.yml"),
		"authority.crt":     read(t, d.Dir, "keys/authority.crt"),
		"prometheus.secret": read(t, d.Office().SecretFile("prometheus")),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	address = net.JoinHostPort("127.0.0.1", fmt.Sprint(d.BasePort+300)) // a demo of this size leaves it free
	demotest.Spawn(t, exec.Command("prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address))
	return address
}

// hasNumbers fails unless Prometheus takes a query, and has a number for it.
func hasNumbers(address, query string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	type series struct{ Value [2]any }
	var answer struct {
		Error string
		Data  struct{ Result []series }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if !slices.ContainsFunc(answer.Data.Result, func(s series) bool { return s.Value[1] != "NaN" }) {
		return fmt.Errorf("it gives %+v", answer)
	}
	return nil
}

func TestPrometheusHasNumbersForEveryQueryOfTheGrafanaDashboard(t *testing.T) {
	demotest.Require(t, "prometheus")
	var dashboard struct {
		Panels []struct {
			Title, Type string
			Targets     []struct{ Expr string }
		}
	}
	must(t, json.Unmarshal(read(t, root, "deploy/grafana/holdout.json"), &dashboard))
	d := demotest.Start(t, "--secure", "--no-delay", "--stores", "1")
	address, client := startPrometheus(t, d), d.Client("nyc")
	variables := strings.NewReplacer("$cluster", d.Cluster().Name, "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			t.Errorf("%s has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			demotest.Await(t, "numbers for "+target.Expr, func() error {
				client.Incr(t.Context(), "visits") // latencies need traffic between two scrapes
				client.Get(t.Context(), "visits")
				return hasNumbers(address, variables.Replace(target.Expr))
			})
		}
	}
	if len(dashboard.Panels) == 0 || hasNumbers(address, "holdout_no_such_metric") == nil {
		t.Error("this test cannot fail")
	}
}
