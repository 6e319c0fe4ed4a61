package drill

import (
	"path/filepath"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/lab/disks"
)

// reshapeUnderFire changes course before the last change is done, and each time
// strikes the site in question or the leader. A disk that goes back does so to
// before the change, and so takes its process to an older layout too.
func reshapeUnderFire(s *Stage) {
	from, image := s.Now(), filepath.Join(s.options.Demo.Dir, "image")
	for s.Now() < from+s.Pick(5*time.Minute, 30*time.Second) {
		leader, followers := s.Roles()
		site := pick(s, leader, followers[0])
		staying := s.staying(site)
		s.Random.Shuffle(len(staying), func(i, j int) { staying[i], staying[j] = staying[j], staying[i] })
		victim := pick(s, cluster.LogAt(site), cluster.LogAt(leader), staying[0], staying[0])
		way := pick(s, "kill", "pause", "isolate", "old disk", "empty disk")
		if way == "old disk" {
			s.whileDown(victim, "an image is taken", func(dir string) error { return disks.Copy(image, dir) })
			s.awaitAllSound()
		}

		s.Change(s.anyChange(site, staying[1:]))
		s.Wait(time.Duration(s.Random.Int64N(int64(3 * time.Second))))
		switch way {
		case "old disk":
			s.whileDown(victim, "back to the image", func(dir string) error { return disks.Copy(dir, image) })
		case "empty disk":
			emptyDisk(s, victim)
		default:
			s.Do("%s %s", way, victim.Place())
			s.Wait(4 * time.Second)
			s.Do("heal; resume %s; start %[1]s", victim.Place())
		}
		s.awaitAllSound()
	}
	s.Change(planner.Change{MoveRate: 32 << 20})
	s.AwaitChange(planner.Change{})
	s.MustServe("the changes", s.Since(from))
	s.AimWait("the changes", s.Since(from), 2*time.Second)
	s.expectNoErrors("the changes", s.Since(from))
	s.expectCopiesAgree()
}

func (s *Stage) staying(name string) (stores []cluster.Process) {
	site, _ := s.Demo.Cluster().Site(name)
	for _, store := range site.Stores {
		if !store.Draining {
			stores = append(stores, cluster.StoreAt(name, store.Number))
		}
	}
	return stores
}

// anyChange keeps a site between two stores and four: the victim, and some others.
func (s *Stage) anyChange(name string, others []cluster.Process) planner.Change {
	site, _ := s.Demo.Cluster().Site(name)
	changes := []planner.Change{{Copies: 3 - site.Copies}, {Drain: others[:1], AddStores: s.spareEndpoints(1)}}
	if len(others) > 1 {
		changes = append(changes, planner.Change{Drain: others[:1]})
	}
	if len(others) < 3 {
		changes = append(changes, planner.Change{AddStores: s.spareEndpoints(1)})
	}
	change := pick(s, changes...)
	change.Site, change.MoveRate = name, pick[cluster.Size](s, 512<<10, 32<<20)
	return change
}
