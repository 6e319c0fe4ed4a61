// Worst looks for work or memory that nobody counts. It runs each row of rows.txt on a new cluster of one site, after a
// history of one size and of ten times that, beside a client that pays. Run it from the repository's root:
//
//	go build ./cmd/holdout ./bench/worst
//	HOLDOUT=./holdout ./worst -run 'REFUND|expire'
//
// Rows run side by side, each on cores of its own. Each figure is given for both sizes. A row is marked if a payment took
// over 2 s, if the store passed its memory, or if the row did not run as written, and the exit status is then 1.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"holdout/internal/lab/cores"
)

var (
	only      = flag.String("run", "", "a regular expression for the names of the rows to run")
	coresEach = flag.Int("cores", 4, "for each cluster with its clients")
	firstPort = flag.Int("port", 7000, "the first of ten ports for each cluster")
	inside    = flag.Int("inside", 0, "run one row at this size, on the cluster of bench/onesite, and print the result as JSON")
)

var sizes = [...]int{1, 10}

const (
	slowPayment = 2 * time.Second
	// The store has the least memory that it may be given. A log may take 1.4 GiB more than its setting.
	storeMiB, logMiB, logExtraMiB = 256, 256, 1434
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	chosen, err := regexp.Compile(*only)
	check(err)
	rows, err := readRows(rowText)
	check(err)
	if rows = slices.DeleteFunc(rows, func(r row) bool { return !chosen.MatchString(r.name) }); len(rows) == 0 {
		log.Fatalf("no row matches %q", *only)
	}
	if *inside > 0 {
		out, err := measure(rows[0], *inside)
		if err != nil {
			out.Trouble = err.Error()
		}
		check(json.NewEncoder(os.Stdout).Encode(out))
	} else if !report(rows, runAll(rows)) {
		os.Exit(1)
	}
}

func runAll(rows []row) [][len(sizes)]result {
	allowed := cores.Allowed()
	each := min(max(*coresEach, 1), len(allowed))
	free := make(chan int, len(allowed)/each)
	for slot := range cap(free) {
		free <- slot
	}
	results := make([][len(sizes)]result, len(rows))
	var running sync.WaitGroup
	for s, size := range slices.Backward(sizes[:]) { // the longest first
		for i, r := range rows {
			slot := <-free
			running.Go(func() {
				results[i][s] = runOne(r, size, allowed[slot*each:][:each], *firstPort+10*slot)
				free <- slot
			})
		}
	}
	running.Wait()
	return results
}

func runOne(r row, size int, cores []int, port int) (out result) {
	self, err := os.Executable()
	check(err)
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	cmd := exec.Command("taskset", "-c", list, "bench/onesite", self, "-inside", fmt.Sprint(size), "-run", "^"+regexp.QuoteMeta(r.name)+"$")
	settings := fmt.Sprintf("store_memory = \"%dMiB\"\nlog_memory = \"%dMiB\"", storeMiB, logMiB)
	cmd.Env = append(os.Environ(), fmt.Sprint("PORT=", port), "SETTING="+strings.Join(append([]string{settings}, r.settings...), "\n"))
	cmd.Stderr = os.Stderr
	text, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(text, &out)
	}
	if err != nil {
		out.Trouble = fmt.Sprintf("%v: %.300s", err, text)
	}
	return out
}

// report prints a table in Markdown, and says whether no row is marked.
func report(rows []row, results [][len(sizes)]result) (clean bool) {
	fmt.Println("| row | slowest payment in the history, ms | and after it | latest hold, ms | store, MiB | log | gateway | idle cores | replies | marks |")
	fmt.Println(strings.Repeat("|---", 10) + "|")
	clean = true
	for i, r := range rows {
		cells := make([][]string, 8)
		var marks []string
		for s, out := range results[i] {
			for c, figure := range []any{out.InHistory.Milliseconds(), out.Slowest.Milliseconds(), out.LatestHold.Milliseconds(),
				out.PeakMiB["store"], out.PeakMiB["log"], out.PeakMiB["gateway"], fmt.Sprintf("%.2f", out.IdleCores), out.Replies} {
				cells[c] = append(cells[c], fmt.Sprint(figure))
			}
			for _, fault := range faults(r, out) {
				marks, clean = append(marks, fmt.Sprintf("%s at size %d", fault, sizes[s])), false
			}
		}
		fmt.Print("| ", r.name)
		for _, both := range cells {
			fmt.Print(" | ", strings.Join(both, " / "))
		}
		fmt.Println(" |", strings.Join(marks, "; "), "|")
	}
	return clean
}

func faults(r row, out result) (found []string) {
	note := func(holds bool, fault string) {
		if holds {
			found = append(found, fault)
		}
	}
	note(out.Trouble != "", out.Trouble)
	note(max(out.InHistory, out.Slowest) > slowPayment, "a slow payment")
	note(out.PeakMiB["store"] > storeMiB, "the store's memory")
	note(out.PeakMiB["log"] > logMiB+logExtraMiB, "the log's memory")
	// A heavy client may be told to wait. Any other error means that the row measured something else than it says.
	note(slices.ContainsFunc(slices.Collect(maps.Keys(out.Replies)), func(kind string) bool {
		return kind != "ok" && kind != "UNAVAILABLE" && kind != "UNKNOWN"
	}), "a refusal")
	note(out.Trouble == "" && len(r.loads) > 0 && out.Replies["ok"] == 0, "no answer")
	return found
}
