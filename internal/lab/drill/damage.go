package drill

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/disks"
	"holdout/internal/operator/admin"
	"holdout/internal/store"
)

// A damage befalls one process that keeps state, and leaves it running again.
type damage func(*Stage, cluster.Process)

func restart(s *Stage, p cluster.Process) { s.Do("kill %s; start %[1]s", p) }

// whileDown kills a process, edits its folder and starts it.
func (s *Stage) whileDown(p cluster.Process, what string, edit func(dir string) error) {
	s.DoAs(string(p)+": "+what, "kill "+string(p))
	s.must(edit(s.Demo.DataDir(p)))
	s.Do("start %s", p)
}

func emptyDisk(s *Stage, p cluster.Process) { s.whileDown(p, "an empty disk", os.RemoveAll) }

// oldDisk takes an image, lets the process write on, and then puts the image back.
func oldDisk(s *Stage, p cluster.Process) {
	image := filepath.Join(s.options.Demo.Dir, "image")
	s.whileDown(p, "an image is taken", func(dir string) error { return disks.Copy(image, dir) })
	s.awaitRepair(p)
	s.Wait(s.Pick(failureGap, time.Second))
	s.whileDown(p, "back to the image", func(dir string) error { return disks.Copy(dir, image) })
	s.must(os.RemoveAll(image))
}

// tornTail cuts the power in the middle of a write. Pebble only ever appends, so
// what it tears is the end of its manifest.
func tornTail(s *Stage, p cluster.Process) {
	if p.Role() == cluster.RoleStore {
		s.whileDown(p, "a torn tail", func(dir string) error { return disks.AppendNoise(filepath.Join(dir, "data", "MANIFEST-*")) })
		return
	}
	disk := s.Demo.Disk(p)
	disk.Set(disks.Tearing)
	s.until("a write of "+string(p), disk.CanTear)
	s.whileDown(p, "a torn tail", func(string) error {
		defer disk.Set(disks.Sound)
		return disk.Tear()
	})
}

// flippedBits returns once the damage has been noticed, which for a store may take its next checksum scan.
func flippedBits(s *Stage, p cluster.Process) {
	s.awaitFiles(p)
	s.whileDown(p, "flipped bits", func(string) error { return s.flip(p) })
	s.awaitNotice(p)
}

// flippedIDs damages a store's settled ids, which are kept outside Pebble and seldom read.
func flippedIDs(s *Stage, p cluster.Process) {
	// An earlier flush may hold nothing but the opening of the accounts.
	var loaded store.Status
	s.until(string(p)+" to answer", func() (answered bool) {
		loaded, answered = ask[store.Status](s, p)
		return answered
	})
	s.until(string(p)+" to flush some ids", func() bool {
		status, _ := ask[store.Status](s, p)
		return status.Flushed > loaded.Applied.Index
	})
	s.whileDown(p, "flipped bits in its ids", func(dir string) error {
		return disks.FlipBits(filepath.Join(dir, "data", "ids-*"), func(used int) int { return min(used/2, 100) })
	})
	s.awaitNotice(p)
}

func (s *Stage) awaitNotice(p cluster.Process) {
	s.until(string(p)+" to notice its damage", func() bool {
		switch p.Role() {
		case cluster.RoleStore:
			status, _ := ask[store.Status](s, p)
			return status.Copies > 0 || strings.Contains(status.Problem, "damaged")
		case cluster.RoleLog:
			status, _ := ask[logapi.Status](s, p)
			return slices.ContainsFunc(status.Events, func(e logapi.Event) bool { return e.Kind == "damaged log" })
		}
		return true // a witness falls back on its other slot
	})
}

// awaitFiles waits until a store has flushed something that can be damaged.
func (s *Stage) awaitFiles(p cluster.Process) {
	s.until(string(p)+" to have a table", func() bool {
		status, _ := ask[store.Status](s, p)
		return p.Role() != cluster.RoleStore || status.Flushed > 1
	})
}

func (s *Stage) flip(p cluster.Process) error {
	files, at := "state", s.Random.IntN
	switch p.Role() {
	case cluster.RoleStore:
		files, at = "data/*.sst", func(used int) int { return s.Random.IntN(used/2 + 1) }
	case cluster.RoleLog:
		files, at = "wal/*.log", func(int) int { return firstRecordByte }
	}
	return disks.FlipBits(filepath.Join(s.Demo.DataDir(p), files), at)
}

// firstRecordByte lies in the first record after a segment's header. A byte drawn at
// random would often be padding, which nothing reads.
const firstRecordByte = 4096 + 20

// failing makes a disk give errors. Its process must stop, and say why.
func failing(state disks.State, errno error) damage {
	return func(s *Stage, p cluster.Process) {
		allowed := s.mayStop
		s.MayStop(p)
		s.setDisk(p, state)
		var words string
		s.until(string(p)+" to stop", func() bool { words = s.lastWords(p); return words != "" })
		s.Expect(strings.Contains(words, errno.Error()) && !strings.Contains(words, "panic"), "on a disk that is %s, %s", state, words)
		s.Mark(words)
		s.setDisk(p, disks.Sound)
		s.Do("start %s", p)
		s.mayStop = allowed
	}
}

// stalledDisk outlasts the time that writes have to resume, so they must do so without it.
func stalledDisk(s *Stage, p cluster.Process) {
	s.setDisk(p, disks.Stalled)
	s.Wait(s.Pick(25*time.Second, 12*time.Second))
	s.setDisk(p, disks.Sound)
}

func (s *Stage) setDisk(p cluster.Process, state disks.State) {
	s.Mark("the disk of " + string(p) + " is " + string(state))
	s.Demo.Disk(p).Set(state)
}

func (s *Stage) mendDisks() {
	for _, p := range s.Demo.Cluster().Processes() {
		if disk := s.Demo.Disk(p); disk != nil {
			disk.Set(disks.Sound)
			disk.Cap(disks.Caps{})
		}
	}
}

// lastWords is empty unless the process has ended by itself.
func (s *Stage) lastWords(p cluster.Process) string {
	if crashes, ok := s.Demo.Crashes().(interface{ Unwrap() []error }); ok {
		for _, crash := range crashes.Unwrap() {
			if words, _, _ := strings.Cut(crash.Error(), " (see "); strings.HasPrefix(words, string(p)+" ") {
				return words
			}
		}
	}
	return ""
}

// awaitRepair waits until a process's place has its full part again.
func (s *Stage) awaitRepair(p cluster.Process) {
	place := p.Place()
	s.Await(place+" to be repaired", func(status admin.Status) bool {
		if entry, ok := status.Entries[place]; ok {
			return entry.Writable && entry.WitnessUp && slices.Contains(status.Panel, place)
		}
		return status.Writable && s.sound(status, place)
	})
}

// sound reports whether a site votes, by its own word too, and could serve every key by itself.
func (s *Stage) sound(status admin.Status, site string) bool {
	own, answered := ask[logapi.Status](s, cluster.LogAt(site))
	return answered && status.Sites[site].State == admin.Voting && status.Sites[site].Problem == "" &&
		slices.Contains(own.Voters, site) && !own.Voting.Suspect && own.Sites[site].Whole &&
		float64(status.Sites[site].LagWrites) <= s.options.Load.WriteRate
}

// until waits for something that the cluster's status does not show.
func (s *Stage) until(what string, holds func() bool) {
	for began := s.Now(); !holds(); s.Wait(pollEvery) {
		if s.Now()-began > patience {
			s.Abandon("waited %v for %s", patience, what)
		}
	}
}

func ask[Status any](s *Stage, p cluster.Process) (status Status, answered bool) {
	err := admin.Ask(s.ctx, s.Demo.Operator(), p, &status)
	return status, err == nil
}
