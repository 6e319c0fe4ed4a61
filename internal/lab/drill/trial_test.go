package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/topology"
)

// share is a `holdout-lab trial record` under way.
type share struct {
	*demotest.Child
	file string
}

func startShare(t *testing.T, d *demotest.Demo, number int, from string) share {
	file := filepath.Join(t.TempDir(), "recording")
	return share{demotest.Spawn(t, demotest.LabCommand(t, "trial", "record", "outage", file, "--dir", d.Dir, "--from", from,
		fmt.Sprintf("--share=%d/2", number), "--writes=200", "--reads=400", "--accounts=1001", "--warmup=0", "--duration=1h")), file}
}

// awaitSeconds lets the share's load run on for so many reports.
func (s share) awaitSeconds(t *testing.T, more int) {
	seconds := func() int { return strings.Count(s.Output(), "writes/s") }
	want := seconds() + more
	demotest.Await(t, "the load to run", func() error {
		if now := seconds(); now < want {
			return fmt.Errorf("it has made %d reports of %d", now, want)
		}
		return nil
	})
}

func TestSharesRideOutTheLossOfAllSitesAndAreJudgedTogether(t *testing.T) {
	takeTurn(t)
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	shares := []share{startShare(t, d, 1, "nyc"), startShare(t, d, 2, "nyc,lax")}
	var marks string
	mark := func(text string) {
		marks += fmt.Sprintf("%.3f %s\n", float64(time.Now().UnixMilli())/1000, text)
	}
	everySite := func(verb string) {
		for _, site := range topology.Sites() {
			d.Fault(verb, site)
		}
	}
	shares[0].awaitSeconds(t, 1)
	mark("excused the sites die")
	everySite("kill")
	mark("refuse all are dead")
	shares[0].awaitSeconds(t, 1)
	mark("excused they start")
	everySite("start")
	d.AwaitVoters(topology.Sites()...)
	mark("serve all vote")
	shares[0].awaitSeconds(t, 2)
	for _, s := range shares {
		s.Process.Signal(os.Interrupt)
	}
	for _, s := range shares {
		if err := s.Wait(); err != nil {
			t.Fatal(err)
		}
	}

	judge := func(marks string, files ...string) (_ Result, output string, err error) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "marks"), []byte(marks), 0o644); err != nil {
			t.Fatal(err)
		}
		output, err = demotest.RunLab(t, append([]string{"trial", "judge", "--json", "--marks", filepath.Join(dir, "marks"), "--page", filepath.Join(dir, "page")}, files...)...)
		results := []Result{{}}
		json.NewDecoder(strings.NewReader(output)).Decode(&results)
		return results[0], output, err
	}
	result, output, err := judge(marks, shares[0].file, shares[1].file)
	if err != nil || !result.Passed || len(result.States) < 3 {
		t.Fatalf("%v: %.5000s", err, output)
	}
	for _, v := range result.Verdicts {
		if v.Ruling != oracle.Kept {
			t.Errorf("%+v", v)
		}
	}
	if r := result.Load; r.Options.Accounts != 1001 || r.Options.WriteRate != 200 || len(r.Entries) != 2 || r.Writes.Count != r.Entries[0].Writes.Count+r.Entries[1].Writes.Count || r.Writes.Count == 0 {
		t.Errorf("the merged report is %+v", r)
	}

	if result, output, err := judge(strings.Replace(marks, "serve", "refuse", 1), shares[0].file, shares[1].file); err == nil || len(result.Verdicts) == 0 || result.Verdicts[oracle.NeverGuess-1].Ruling != oracle.Broken {
		t.Errorf("writes that were to be refused went unnoticed: %.3000s", output)
	}
	if _, output, err := judge(marks, shares[0].file); err == nil || !strings.Contains(output, "needs them all") {
		t.Errorf("one share of two was judged: %.3000s", output)
	}
	if result, output, err := judge(marks, shares[0].file, withLostWrite(t, shares[1].file)); err == nil || len(result.Verdicts) == 0 || result.Verdicts[oracle.Durable-1].Ruling != oracle.Broken {
		t.Errorf("a write that one share saw lost went unnoticed: %.3000s", output)
	}
	if output, err := demotest.RunLab(t, "trial", "record", "outage", filepath.Join(t.TempDir(), "again"), "--dir", d.Dir, "--share=1/2", "--accounts=100"); err == nil || !strings.Contains(output, "has run already") {
		t.Errorf("a trial's name was taken twice: %s", output)
	}
}

func withLostWrite(t *testing.T, file string) string {
	var r Recording
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.Verdicts[oracle.Durable-1].Breaches++
	text, _ = json.Marshal(r)
	if err := os.WriteFile(file+".lost", text, 0o644); err != nil {
		t.Fatal(err)
	}
	return file + ".lost"
}

func TestAnOutageCannotHideAcrossTwoMarks(t *testing.T) {
	// For a minute, a write is acknowledged in each tick, but for those from 20 s to 36 s.
	var ticks []string
	for at := time.Duration(0); at < time.Minute; at += oracle.Tick {
		if at < 20*time.Second || at >= 36*time.Second {
			ticks = append(ticks, fmt.Sprintf(`{"Answered": 1, "FirstDone": %d, "LastDone": %[1]d}`, at))
		} else {
			ticks = append(ticks, "{}")
		}
	}
	r := &Recording{Length: time.Minute}
	if err := json.Unmarshal([]byte("[[["+strings.Join(ticks, ",")+"], []]]"), &r.Ticks); err != nil {
		t.Fatal(err)
	}
	r.Share, r.Began, r.Entries = oracle.Share{Trial: "paper", Number: 1, Of: 1}, time.Unix(0, 0), []string{"nyc"}
	r.Load.Report = new(load.Report)
	for p := oracle.Durable; p <= oracle.Resumes; p++ {
		r.Verdicts = append(r.Verdicts, oracle.Verdict{Promise: p})
	}
	for text, want := range map[string]oracle.Ruling{
		"20 serve chi burns\n28 serve dal burns":                     oracle.Broken,
		"28 serve dal burns":                                         oracle.Broken,
		"20 serve chi burns\n27 excused so do all\n29 serve all run": oracle.Kept,
	} {
		marks, _ := ParseMarks(text)
		result, err := Judge([]*Recording{r}, marks)
		if err != nil {
			t.Fatal(err)
		}
		if got := result.Verdicts[oracle.Resumes-1]; got.Ruling != want {
			t.Errorf("%q: %+v, want %s", text, got, want)
		}
	}
}

func TestMarksAreParsedOrRefused(t *testing.T) {
	marks, err := ParseMarks("# a comment\n20.5 refuse all is dark\n\n10 serve chi burns\n")
	if err != nil || len(marks) != 2 || marks[0] != (Mark{time.Unix(10, 0), Serve, "chi burns"}) || marks[1] != (Mark{time.UnixMilli(20_500), Refuse, "all is dark"}) {
		t.Errorf("%v, %v", marks, err)
	}
	for _, bad := range []string{"10 serve", "noon serve chi burns", "10 chi burns"} {
		if _, err := ParseMarks(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
