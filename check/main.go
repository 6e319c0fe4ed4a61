// Check records what ordinary clients of a Holdout demo send and get back while it is broken in many ways,
// and judges the record against promises.md. It was written from the documents alone.
package main

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	holdout, _ = filepath.Abs(env("HOLDOUT", "./holdout"))
	root       = env("ROOT", ".")
	seed       = atoi(env("SEED", "1"))
)

func env(name, fallback string) string {
	if v := os.Getenv(name); v != "" {
		return v
	}
	return fallback
}

func fail(a ...any) { fmt.Fprintln(os.Stderr, a...); os.Exit(2) }

func main() {
	args := os.Args[1:]
	switch first := append(args, "")[0]; first {
	case "--list":
		for _, s := range stories {
			fmt.Printf("| `%s` | %s |\n", s.name, s.about)
		}
	case "--judge":
		var vs []*Verdict
		for _, file := range args[1:] {
			vs = append(vs, judgeFile(file))
			report(vs[len(vs)-1])
		}
		os.Exit(table(vs))
	case "--selftest": // the judge alone is on trial, whatever bugs are open
		v := judgeFile(args[1])
		if report(v); liesOf[v.Story] == nil || len(v.Findings)+len(v.Incomplete) > 0 {
			os.Exit(1)
		}
	case "--stories": // these stories alone are on trial, whatever bugs are open
		if slices.ContainsFunc(playAll(args[1:]), func(v *Verdict) bool { return len(v.Findings)+len(v.Incomplete) > 0 }) {
			os.Exit(1)
		}
	case "--table":
		var vs []*Verdict
		for _, file := range args[1:] {
			vs = append(vs, readVerdict(file))
		}
		os.Exit(table(vs))
	case "--play": // each story has a process of its own
		play(stories[atoi(args[1])], int(atoi(args[2])), args[3])
	default:
		os.Exit(table(playAll(args)))
	}
}

func playAll(patterns []string) (vs []*Verdict) {
	var chosen []int
	for i, s := range stories {
		if len(patterns) == 0 || slices.ContainsFunc(patterns, func(p string) bool { ok, _ := path.Match(p, s.name); return ok }) {
			chosen = append(chosen, i)
		}
	}
	for _, p := range patterns {
		if !slices.ContainsFunc(stories, func(s story) bool { ok, _ := path.Match(p, s.name); return ok }) {
			fail("no story is called", p, "- see --list")
		}
	}
	if !exists(holdout) {
		fail(holdout, "is not there: build it, or set HOLDOUT")
	}
	openBugs() // so as to fail now, and not at the end
	if slices.ContainsFunc(chosen, func(i int) bool { return strings.HasPrefix(stories[i].name, "upgrade") }) {
		folder, _ := os.MkdirTemp("", "holdout-release-")
		defer os.RemoveAll(folder)
		if old, err := buildRelease(folder); err == nil { // before any story watches a clock
			os.Setenv("OLD", old)
		}
	}
	out := os.Getenv("OUT")
	if out == "" {
		out, _ = os.MkdirTemp("", "holdout-check-")
	}
	out, _ = filepath.Abs(out)
	os.MkdirAll(out, 0o755)
	slices.SortStableFunc(chosen, func(a, b int) int { return stories[b].seconds - stories[a].seconds })
	base := int(atoi(env("BASE", "21000")))
	jobs := int(atoi(env("JOBS", itoa(int64(min(max(runtime.NumCPU()*2/5, 1), 12))))))
	fmt.Printf("%d stories, %d at a time, on ports %d to %d. The records go to %s.\n", len(chosen), jobs, base, base+500*jobs-1, out)
	self, _ := os.Executable()
	queue := make(chan int, len(chosen))
	for _, i := range chosen {
		queue <- i
	}
	close(queue)
	var wg sync.WaitGroup
	var mu sync.Mutex
	for slot := range jobs {
		wg.Add(1)
		go func() {
			defer wg.Done()
			runtime.LockOSThread()
			sleep(float64(slot))
			for i := range queue {
				file := filepath.Join(out, stories[i].name+".json")
				os.Remove(file)
				c := exec.Command(self, "--play", itoa(int64(i)), itoa(int64(base+500*slot)), out)
				if name := stories[i].name; name == "full-disks" || strings.HasSuffix(name, "-ext4") { // what it mounts is seen by it alone, and ends with it
					c = exec.Command("unshare", append(cmd(ownMounts()), c.Args...)...)
				}
				c.Stdout, c.Stderr = os.Stderr, os.Stderr
				c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
				t := time.AfterFunc(9*time.Minute, func() { c.Process.Kill() })
				c.Run()
				t.Stop()
				v := readVerdict(file)
				mu.Lock()
				vs = append(vs, v)
				report(v)
				mu.Unlock()
			}
		}()
	}
	wg.Wait()
	return vs
}

// ownMounts gives the flags of unshare. Root needs no user namespace, and in one the demo could not raise the priority of its links.
func ownMounts() string {
	if os.Geteuid() == 0 {
		return "-m"
	}
	return "-rm"
}

func readVerdict(file string) *Verdict {
	v := &Verdict{Story: strings.TrimSuffix(filepath.Base(file), ".json")}
	if text, err := os.ReadFile(file); err != nil || json.Unmarshal(text, v) != nil {
		v.Incomplete = cmd("it left no verdict")
	}
	return v
}

func play(st story, base int, out string) {
	runtime.LockOSThread() // the demo ends with the thread that started it
	work := filepath.Join(out, st.name)
	os.RemoveAll(work)
	os.MkdirAll(work, 0o755)
	s := &Story{name: st.name, work: work, dir: work + "/demo", base: base, rec: &Recorder{began: time.Now()}, rnd: rand.New(rand.NewSource(seed))}
	s.mark(Mark{Kind: "story", Text: st.name, Promises: w(st.promises)})
	go s.watchStalls()
	func() {
		defer func() {
			if e := recover(); e != nil {
				s.mark(Mark{Kind: "incomplete", Text: clip(fmt.Sprint(e), 400)})
			}
		}()
		st.play(s)
	}()
	if s.load != nil {
		s.load.stop()
	}
	s.ended.Store(true)
	s.crashes()
	history, _ := run(10*time.Second, "", "status", "--all", "--dir", s.dir)
	s.down()
	for _, dir := range s.mounts {
		syscall.Unmount(dir, syscall.MNT_DETACH)
	}
	file := work + ".record.gz"
	if err := s.rec.save(file); err != nil {
		fail(err)
	}
	v := judgeFile(file)
	if len(v.Findings)+len(v.Incomplete) > 0 { // keep what the processes printed
		os.RemoveAll(work + ".logs")
		os.Rename(s.dir+"/logs", work+".logs")
		os.WriteFile(work+".logs/status", []byte(history), 0o644)
	}
	os.RemoveAll(work)
	text, _ := json.MarshalIndent(v, "", " ")
	os.WriteFile(work+".json", text, 0o644)
}

func judgeFile(file string) *Verdict {
	r, err := loadRecord(file)
	if err != nil {
		fail(err)
	}
	v := judge(r)
	if liesOf[v.Story] != nil && len(v.Incomplete) == 0 {
		missed, caught := selftest(r, v)
		v.Notes = append(v.Notes, fmt.Sprintf("the checker caught %d of %d doctored records", caught, caught+len(missed)))
		for _, m := range missed {
			v.Incomplete = append(v.Incomplete, "THE CHECKER MISSED THAT "+m)
		}
	}
	return v
}

func report(v *Verdict) {
	word := "held"
	if len(v.Findings) > 0 {
		word = "BROKEN"
	} else if len(v.Incomplete) > 0 {
		word = "INCOMPLETE"
	}
	fmt.Printf("%-22s %-10s %4d s, %7d requests; the longest wait for a write where 10 s is promised: %.1f s\n", v.Story, word, v.Seconds, v.Ops, float64(v.WorstGap)/1e6)
	for _, f := range v.Findings {
		if len(f.Promises) > 0 {
			fmt.Printf("    %s (%d times; %s): %s\n", f.Kind, f.Count, strings.Join(f.Promises, " "), f.Text)
		}
	}
	for _, s := range v.Incomplete {
		fmt.Println("    incomplete:", s)
	}
	for _, s := range v.Notes {
		fmt.Println("    note:", s)
	}
}
