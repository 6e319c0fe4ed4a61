package drill

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demo"
	"holdout/internal/operator/admin"
	"holdout/internal/operator/reshape"
)

func upgrade() Drill {
	return Drill{Name: "upgrade", About: "a rolling upgrade from an older release, given by --from, to that of --binary", Variants: []Variant{
		{Name: "there-and-back", About: "forward, back and forward again, with the leader's site lost in the middle; then the format is raised", Schedule: thereAndBack, Upgrades: true},
	}}
}

// installed is the path that the demo starts its servers from, like /usr/local/bin/holdout on a real machine.
func (o Options) installed() string { return filepath.Join(o.Demo.Dir, "holdout") }

// install decides what each process runs from its next start. The empty path is the new binary.
func (o Options) install(binary string) error {
	draft := o.installed() + ".new"
	return errors.Join(os.MkdirAll(o.Demo.Dir, 0o755), os.Symlink(cmp.Or(binary, o.Demo.Binary), draft), os.Rename(draft, o.installed()))
}

func thereAndBack(s *Stage) {
	const newBinary = ""
	oldBinary, all, from := s.options.From, s.Demo.Cluster().Processes(), s.Now()
	oldFormat := s.Status().Software.Format
	some := all
	if s.Short { // one process of each kind
		leader, _ := s.Roles()
		some = append([]cluster.Process{cluster.LogAt(leader), s.Demo.Cluster().Stores(leader)[0]}, s.Demo.Cluster().ProcessesAt("nyc")...)
	}

	newFormat := s.roll("forward", newBinary, some, nil).Newest
	s.roll("back", oldBinary, some[:len(some)/2], nil)
	if _, err := s.Status().Software.Next(nil); newFormat > oldFormat {
		s.Expect(err != nil, "the upgrade could have been finished halfway through the rollback")
	}
	s.awaitSafeToStop(all[0], nil) // all are back in their places, so this is one failure and not two
	lost, _ := s.Roles()
	s.Do("kill %s", lost)
	s.AwaitVoters(len(s.Demo.Cluster().Sites) - 1)
	dead := []string{lost}
	s.roll("back", oldBinary, some[len(some)/2:], dead)
	s.roll("forward again", newBinary, all, dead)
	s.Expect(s.Status().Software.Format == oldFormat, "the format rose by itself")

	if newFormat == oldFormat {
		s.Mark(fmt.Sprintf("both binaries have format %d, so there is nothing to raise", newFormat))
		s.Do("start %s", lost)
	} else {
		s.raiseWithout(lost, newFormat)
	}
	s.AwaitVoters(len(s.Demo.Cluster().Sites))
	s.AwaitService()
	s.Await("every process to have the new format", func(status admin.Status) bool {
		return !slices.ContainsFunc(all, func(p cluster.Process) bool { return status.Software.Processes[p].Format != newFormat })
	})
	s.MustServe("the upgrade", s.Since(from))
	s.expectNoHarm(s.Since(from), len(s.Demo.Cluster().Sites)-1)
}

// roll follows docs/upgrades.md: it restarts the processes in turn, each as soon as that is safe.
func (s *Stage) roll(which, binary string, processes []cluster.Process, dead []string) format.Build {
	s.must(s.options.install(binary))
	build, err := demo.BuildOf(s.options.installed())
	s.must(err)
	for _, p := range processes {
		if !slices.Contains(dead, p.Place()) && canRun(build, p) {
			s.awaitSafeToStop(p, dead)
			s.DoAs(fmt.Sprintf("%s: %s to %v", which, p, build), "stop "+string(p), "start "+string(p))
			s.Await(fmt.Sprint(p, " to run ", build), func(status admin.Status) bool { return status.Software.Processes[p].Build == build })
			s.Wait(s.Pick(time.Second, 0))
		}
	}
	return build
}

// canRun is false of a store under release 1.3.0, since the drill has converted its folder, or may have.
func canRun(build format.Build, p cluster.Process) bool {
	return p.Role() != cluster.RoleStore || build.Newest >= format.Fifth
}

// raiseWithout finishes the upgrade while a site is lost, which then returns with the old binary.
func (s *Stage) raiseWithout(lost string, to format.Version) {
	s.Expect(reshape.RaiseFormat(s.ctx, s.Demo.Operator(), to, nil) != nil, "the format was raised without a word about %s", lost)
	s.awaitSafeToStop("nyc/witness", []string{lost})
	file := demo.ClusterFile(s.options.Demo.Dir)
	oldFile, err := os.ReadFile(file)
	s.must(err)
	from := s.Now()
	s.Mark(fmt.Sprint("raise the format to ", to))
	s.must(reshape.RaiseFormat(s.ctx, s.Demo.Operator(), to, []string{lost}))
	s.Wait(s.Pick(5*time.Second, time.Second))
	s.AimWait("the raise", s.Since(from), plannedWait)

	// The demo writes a new cluster file, which an old binary would not get past. Real machines keep theirs.
	s.Await("the demo to follow", func(admin.Status) bool { return s.Demo.Cluster().Format == to })
	s.must(errors.Join(os.WriteFile(file, oldFile, 0o600), s.options.install(s.options.From)))
	old, err := demo.BuildOf(s.options.installed())
	s.must(err)
	for _, p := range s.Demo.Cluster().ProcessesAt(lost) {
		if canRun(old, p) {
			s.Do("start %s", p)
		}
	}
	s.Wait(s.Pick(10*time.Second, time.Second))
	status := s.Status()
	s.Expect(!slices.Contains(status.Voters, lost) && strings.Contains(status.String(), "HoldoutReleaseTooOld"), "the old release was not shut out:\n%v", status)

	s.Do("stop nyc/witness")
	err = s.Demo.Inject(demo.Fault{Verb: "start", Args: []string{"nyc/witness"}})
	s.Expect(strings.Contains(fmt.Sprint(err), format.ErrUnsupported.Error()), "a rollback after the raise ended in: %v", err)
	s.MayStop("nyc/witness")
	s.must(s.options.install(""))
	s.Do("start nyc/witness; stop %s; start %[1]s", lost)
}
