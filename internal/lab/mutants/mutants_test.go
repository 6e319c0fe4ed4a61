package mutants

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/lab/votingsim"
	"holdout/internal/lab/votingsim/prose"
)

var trace = flag.Bool("tell", false, "trace the tellings")

// patience ends a mutant that spins. Most are caught in a fraction of a second.
// It is CPU time, since the mutants share their cores with the other sweeps.
const patience = 2 * time.Minute

// A mutant is the core without one rule, or without rules that cover each other.
type mutant struct {
	rule  string
	story string // in the simulator's testdata, where the whole core must pass it
	want  string // the judge's check that must fail, or nothing
	edits []edit
}

func without(rule, story, want string, edits ...edit) mutant { return mutant{rule, story, want, edits} }

// TestMain, in the mutated binary, tells one mutant's story instead of running tests.
func TestMain(m *testing.M) {
	flag.Parse()
	rule := os.Getenv(mutantVariable)
	if rule == "" {
		os.Exit(m.Run())
	}
	seconds := uint64(patience.Seconds())
	if err := syscall.Setrlimit(syscall.RLIMIT_CPU, &syscall.Rlimit{Cur: seconds, Max: seconds}); err != nil {
		panic(err)
	}
	debug.SetGCPercent(1000) // as in the simulator's own tests
	i := slices.IndexFunc(mutants, func(m mutant) bool { return m.rule == rule })
	if err := mutants[i].catch(os.Stdout); err != nil && !(mutants[i].want == nothing && errors.Is(err, errUnnoticed)) {
		fmt.Println(err)
		os.Exit(1)
	}
}

func TestEachRuleIsMissed(t *testing.T) {
	binary := buildMutants(t, ".", mutants)
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(t.Context(), binary, fmt.Sprint("-tell=", *trace))
			run.Env = append(os.Environ(), mutantVariable+"="+m.rule)
			out, err := run.CombinedOutput()
			t.Log(strings.TrimSpace(string(out)))
			if err != nil {
				t.Fatalf("%s does not end as it should, with violation %q: %v", m.story, m.want, err)
			}
		})
	}
}

// A catch proves something only if the whole core passes the story. The simulator's TestStories shows that of
// every story in that directory, in every telling. Reading them here makes this test's cached result depend on them.
func TestEachStoryIsOneThatTheWholeCoreMustPass(t *testing.T) {
	for _, m := range mutants {
		if _, err := m.readStory(); err != nil {
			t.Error(err)
		}
	}
}

func (m mutant) readStory() (*votingsim.Story, error) {
	text, err := os.ReadFile(filepath.Join("../votingsim/testdata", m.story+".story"))
	if err != nil {
		return nil, err
	}
	return votingsim.ParseStory(string(text))
}

var errUnnoticed = errors.New("every telling passes")

// catch tells the story in one way after another, until the wanted check fails.
func (m mutant) catch(out io.Writer) error {
	story, err := m.readStory()
	if err != nil {
		return err
	}
	var options votingsim.Options
	if *trace {
		options.Trace = out
	}
	missed := errUnnoticed
	for paths := []*prose.Path{{}}; len(paths) > 0; paths = append(paths[1:], paths[0].Branches()...) {
		var violation *votingsim.Violation
		switch err := story.Tell(paths[0], options); {
		case errors.As(err, &violation) && violation.Check == m.want:
			fmt.Fprintf(out, "caught in telling %v, %v\n", paths[0], violation)
			return nil
		case err != nil:
			missed = fmt.Errorf("telling %v fails otherwise, %w", paths[0], err)
		}
	}
	return missed
}
