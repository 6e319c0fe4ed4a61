// Outsider checks a holdout binary against its documents, from outside: it shares no code with the servers.
// It breaks demos under load, records what clients send and get back, and gives each promise a verdict.
//
//	go build ./cmd/holdout && go run ./outsider -binary ./holdout
//
// The seed fixes the choices of faults and commands, though not their timing.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

type story struct {
	name string
	play func(*stage)
}

const (
	smallLog = `log_size = "16MiB"`
	peakLog  = `log_size = "512MiB"`
)

// stories has the longest first.
var stories = []story{
	{"rolling", fromOldRelease(underLoad(withScripts(rolling), ""))},
	{"mingled", fromOldRelease(underLoad(withScripts(mingled), smallLog))},
	{"lastmoves", underLoad(lastMoves, smallLog)},
	{"margin", underLoad(margin, "")},
	{"lasting5", underLoad(withRetries(lasting(5)), "")},
	{"lasting4", underLoad(withRetries(lasting(4)), "")},
	{"lasting3", underLoad(withRetries(lasting(3)), "")},
	{"lasting2", underLoad(withRetries(lasting(2)), "")},
	{"scripts3", underLoad(withScripts(lasting(3)), "")},
	{"retention", retention},
	{"wild5", underLoad(withRetries(wild(5)), "")},
	{"wild3", underLoad(withRetries(wild(3)), "")},
	{"wild2", underLoad(withRetries(wild(2)), "")},
	{"choke5", underLoad(choke(5), "")},
	{"choke4", underLoad(choke(4), "")},
	{"choke3", underLoad(choke(3), "")},
	{"choke2", underLoad(choke(2), "")},
	{"brimful", onDrives(brimful)},
	{"seizure", onDrives(seizure)},
	{"blackout", onDrives(blackout)},
	{"distant", underLoad(distant, "")},
	{"stutter", underLoad(withScripts(stutter), smallLog)},
	{"scripts5", underLoad(withScripts(wild(5)), "")},
	{"glut5", underLoad(glut(5), "")},
	{"glut2", underLoad(glut(2), "")},
	{"bedlam", underLoad(bedlam, smallLog)},
	{"recovery", recovery},
	{"hearsay", hearsay},
	{"finish", halfway(afterTheOrder, finish)},
	{"abandon", halfway(beforeTheOrder, abandon)},
	{"outrank", halfway(afterTheOrder, outrank)},
	{"twice", twice},
	{"moves", underLoad(moves, smallLog)},
	{"turnover", underLoad(turnover, smallLog)},
	{"planned", underLoad(planned, "")},
	{"thin", underLoad(thin, "")},
	{"amnesia", underLoad(amnesia, "")},
	{"witnesses", underLoad(witnesses, "")},
	{"disks", underLoad(disks, smallLog)},
	{"rivals", rivals},
	{"majorities", underLoad(majorities, "")},
	{"storm", underLoad(storm, smallLog)},
	{"tempest", underLoad(withRetries(storm), smallLog)},
	{"frozen", underLoad(withRetries(frozen), "")},
	{"spare", withFlags("--stores 3", underLoad(withRetries(spare), smallLog+"\nrebuild_after = \"10s\""))},
	{"lasttwo", underLoad(withRetries(lastTwo), smallLog)},
	{"cramped", underLoad(withRetries(lastTwo), smallLog+"\nlog_limit = \"48MiB\"")},
	{"siblings", withFlags("--gateways 3", underLoad(withRetries(siblings), ""))},
	{"crush", underLoad(withRetries(crush), "")},
	{"links", underLoad(links, "")},
	{"brink", underLoad(brink, "")},
	{"relay", underLoad(relay, smallLog)},
	{"damage", underLoad(damage, smallLog)},
	{"backups", backups},
	{"keys", keys},
	{"revival", revival},
	{"clocks", underLoad(clocks, "")},
	{"countdown", underLoad(countdown, smallLog)},
	{"rush", underLoad(rush, peakLog)},
	{"squall", underLoad(squall, peakLog)},
	{"ebb", underLoad(ebb, peakLog)},
	{"surge", underLoad(surge, peakLog)},
	{"stampede", underLoad(withRetries(stampede), peakLog)},
	{"vouching", underLoad(vouching, "")},
	{"jigsaw", underLoad(jigsaw, "")},
	{"operator", operator},
	{"commands", commands},
	{"costs", withFlags("--no-delay", costs)},
	{"hasty", hasty},
	{"jumps", jumps},
	{"homestead", homestead},
	{"secondtry", secondTry},
	{"hollow", hollow},
	{"reprieve", reprieve},
	{"forgery", forgery},
}

var (
	binary    = flag.String("binary", "./holdout", "the binary to check")
	oldBinary = flag.String("old", "", "the release that the upgrade stories start from (default: the binary to check)")
	seed      = flag.Uint64("seed", 1, "seed of the faults and the commands")
	basePort  = flag.Int("base-port", 10000, "first port; each demo that runs at a time takes 500")
	load      = flag.Int("load", 2, "bulk clients at each gateway; each step adds about 800 commands a second to each demo")
	writes    = flag.Int("flood", 500, "writes a second beside the recorded clients, with four reads for each; the peak is 150000")
	secure    = flag.Bool("secure", false, "use TLS and logins in every story but commands and operator")
	parallel  = flag.Int("parallel", 5, "demos at a time")
	only      = flag.String("only", "", "stories to run, with commas between (default all)")
	keep      = flag.String("dir", os.TempDir(), "where to make a folder for the data; that of a failed story is kept, with its history")
)

func main() {
	flag.Parse()
	chosen := slices.DeleteFunc(slices.Clone(stories), func(s story) bool {
		return *only != "" && !slices.Contains(strings.Split(*only, ","), s.name)
	})
	if slices.ContainsFunc(chosen, func(s story) bool { return slices.Contains(driveStories, s.name) }) {
		keepMountsPrivate()
	}
	root, err := os.MkdirTemp(*keep, "outsider-")
	if err == nil {
		root, err = filepath.Abs(root) // as demo.json has it
	}
	if err == nil && (len(chosen) == 0 || *parallel < 1 || *load < 1 || *writes < 1) {
		err = fmt.Errorf("nothing to run: check -only, -parallel, -load and -flood")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	ports := make(chan int, *parallel)
	for i := range *parallel {
		ports <- *basePort + 500*i
	}
	var verdicts []*verdict
	var playing sync.WaitGroup
	for _, story := range chosen {
		port, v := <-ports, newVerdict(story.name, os.Stdout)
		verdicts = append(verdicts, v)
		playing.Go(func() {
			perform(story, v, &demo{binary: *binary, dir: filepath.Join(root, story.name), port: port, secure: *secure})
			ports <- port
		})
	}
	playing.Wait()
	if !summarize(os.Stdout, verdicts, *only == "") {
		fmt.Printf("\nFAILED with seed %d. Histories and logs are in %s\n", *seed, root)
		os.Exit(1)
	}
	os.RemoveAll(root)
	fmt.Printf("\nPassed with seed %d.\n", *seed)
}

func perform(story story, v *verdict, d *demo) {
	stream := uint64(0)
	for _, letter := range story.name {
		stream = 31*stream + uint64(letter)
	}
	s := &stage{demo: d, verdict: v, history: &history{began: time.Now()}, Rand: rand.New(rand.NewPCG(*seed, stream))}
	s.try(story.play)
	s.try(func(s *stage) { must(s.stop(syscall.SIGTERM)) })
	s.judgeLogs()
	if len(v.failed) == 0 {
		os.RemoveAll(d.dir)
	} else if err := s.save(d.dir + ".history"); err != nil {
		s.say("%v", err)
	}
	s.note("done; %d promises broken", len(v.failed))
}

func (s *stage) try(play func(*stage)) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case abort:
			s.check(demoWorks, false, "%v", r.error)
		default:
			panic(r)
		}
	}()
	play(s)
}
