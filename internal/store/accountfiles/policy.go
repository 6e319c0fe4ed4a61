package accountfiles

import (
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/store/pagefile"
)

// A policy trades the bytes that merges write against the runs that a read meets. journal/account-files.md has the measurements.
type policy struct {
	// changesPerImage is how many bytes of changes a partition gathers for each byte of its image, before it gets a new one.
	changesPerImage float64
	// maxRuns is how many runs a partition may have before its newest are merged, however small they are.
	maxRuns    int
	blockBytes int
	// fileBytes is the size at which a file is ended. Smaller runs share one, so a small store has few files.
	fileBytes int64
}

// wasteBytes is how much dead space is not worth a merge.
func (pol policy) wasteBytes() int64 { return max(pol.fileBytes/64, 4*pagefile.PageRoom) }

// meanChanges is how many bytes of changes rolling merges leave on top of some images.
func (pol policy) meanChanges(imageBytes int64) float64 {
	return float64(imageBytes) * pol.changesPerImage / 2
}

// A job merges adjacent runs of a partition.
type job struct {
	partition cluster.Partition
	parts     stack
	image     bool // nothing lies below the parts, so deletions are left out
}

func (s *state) newJob(p cluster.Partition, from, to int) job {
	return job{p, s.stacks[p][from:to], to == len(s.stacks[p]) && s.converted.Has(p)}
}

// plan picks the jobs whose results are to share the next file.
func (pol policy) plan(s *state) (jobs []job, inputBytes int64) {
	for _, rule := range []func(*state) []job{pol.tooDeep, pol.tooMuchChanged, pol.tooMuchWaste} {
		for _, j := range rule(s) {
			if inputBytes < pol.fileBytes {
				jobs, inputBytes = append(jobs, j), inputBytes+j.parts.bytes()
			}
		}
		if len(jobs) > 0 {
			break
		}
	}
	return jobs, inputBytes
}

// tooDeep merges the newest runs of the deepest partitions. It takes an older run along only if that is no larger
// than all newer ones together. So a slow trickle of changes is rewritten a few times, and never rewrites a large image.
func (pol policy) tooDeep(s *state) (jobs []job) {
	for p := range cluster.AllPartitions().All() {
		runs, n, newer := s.stacks[p], 2, int64(0)
		if len(runs) <= pol.maxRuns {
			continue
		}
		for i, r := range runs {
			if r.bytes() <= newer {
				n = i + 1
			}
			newer += r.bytes()
		}
		jobs = append(jobs, s.newJob(p, 0, n))
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return len(s.stacks[b.partition]) - len(s.stacks[a.partition]) })
	return jobs
}

// tooMuchChanged makes the merges roll. Partitions fill alike, so by a limit for each they would all come due at once.
// Instead the fullest are merged whenever the mean is above half the limit. They soon lie evenly between empty and full.
func (pol policy) tooMuchChanged(s *state) (jobs []job) {
	var excess float64
	var fullness [cluster.Partitions]float64
	for p := range s.converted.All() {
		if runs := s.stacks[p]; len(runs) > 0 {
			changes, allowed := float64(runs[:len(runs)-1].bytes()), pol.meanChanges(runs[len(runs)-1].bytes())
			excess += changes - allowed
			if fullness[p] = changes / allowed; fullness[p] > 1 {
				jobs = append(jobs, s.newJob(p, 0, len(runs)))
			}
		}
	}
	if excess < float64(pol.fileBytes)/16 { // not worth a file
		return nil
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(fullness[b.partition], fullness[a.partition]) })
	return jobs
}

// tooMuchWaste moves the last runs out of the emptiest file, once the files are more than half dead. Otherwise a partition
// that no longer changes would keep every file in which it has a run. Rolling merges alone do not leave so much waste.
func (pol policy) tooMuchWaste(s *state) (jobs []job) {
	var excess int64
	for _, file := range s.files {
		excess += file.deadBytes() - file.liveBytes
	}
	if excess < pol.wasteBytes() {
		return nil
	}
	emptiest := slices.MaxFunc(s.files, func(a, b fileUse) int { return cmp.Compare(a.deadBytes()-a.liveBytes, b.deadBytes()-b.liveBytes) })
	for p := range cluster.AllPartitions().All() {
		for i, r := range s.stacks[p] {
			if r.file == emptiest.Member {
				jobs = append(jobs, s.newJob(p, i, i+1))
			}
		}
	}
	return jobs
}
