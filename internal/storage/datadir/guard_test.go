package datadir

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guarded opens a folder that has data/old from an earlier start, and data/sub/new from this one.
func guarded(t testing.TB) (g *Guard, dir string) {
	dir = filepath.Join(t.TempDir(), "folder")
	earlier, err := Open(vfs.Default, dir, "ours", "chi/log")
	if err != nil {
		t.Fatal(err)
	}
	shell(t, dir, "mkdir data aside; touch data/old aside/file")
	g = NewGuard(dir+"/", func(name string) bool { return strings.HasPrefix(name, "data") })
	earlier.Close()
	folder, err := Open(g, dir, "ours", "chi/log")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	if err := errors.Join(g.MkdirAll(dir+"/data/sub/deep", 0o700), WriteFileOn(g, dir+"/data/sub/new", nil)); err != nil {
		t.Fatal(err)
	}
	return g, dir
}

func shell(t testing.TB, dir, script string) {
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// patrolOnce is Patrol without its pauses.
func patrolOnce(g *Guard) (err error) {
	for _, path := range g.paths() {
		err = g.confirm(path)
	}
	return err
}

func TestAGuardNoticesWhatOthersTakeAway(t *testing.T) {
	for script, lost := range map[string]bool{
		"rm -rf ../folder":                           true,
		"rm -rf ./*":                                 true,
		"rm identity.json":                           true,
		"rm data/old":                                true,
		"rm data/sub/new":                            true,
		"rmdir data/sub/deep":                        true,
		"mv data/sub data/other":                     true,
		"cp data/old copy; mv copy data/old":         true,
		"mv data gone; touch data":                   true,
		"cd ..; mv folder gone":                      true,
		"cd ..; mv folder gone; cp -a gone folder":   true,
		"rm -r aside identity.copy":                  false,
		"touch data/note data/old; rm data/note":     false,
		"cp -al data ../links; rm -r ../links":       false,
		"cd ..; mv folder moved; ln -s moved folder": false,
	} {
		g, dir := guarded(t)
		shell(t, dir, script)
		if err := patrolOnce(g); errors.Is(err, ErrLost) != lost || !lost && err != nil {
			t.Errorf("after `%s`: %v", script, err)
		}
	}
}

func TestAProcessChangesNothingInAFolderThatHasTakenThePlaceOfItsOwn(t *testing.T) {
	for name, change := range map[string]func(g *Guard, dir string) error{
		"write":  func(g *Guard, dir string) error { return WriteFileOn(g, dir+"/unguarded", nil) },
		"remove": func(g *Guard, dir string) error { return g.RemoveAll(dir + "/aside") },
		"rename": func(g *Guard, dir string) error { return g.Rename(dir+"/data/old", dir+"/data/renamed") },
		"link":   func(g *Guard, dir string) error { return g.Link(dir+"/data/old", dir+"/data/link") },
		"mkdir":  func(g *Guard, dir string) error { return g.MkdirAll(dir+"/data/a/b", 0o700) },
		"open": func(g *Guard, dir string) error {
			_, err := g.OpenReadWrite(dir+"/data/opened", vfs.WriteCategoryUnspecified)
			return err
		},
	} {
		g, dir := guarded(t)
		shell(t, dir, "cd ..; mv folder gone; cp -a gone folder")
		if err := change(g, dir); !errors.Is(err, ErrLost) {
			t.Errorf("%s gave %v", name, err)
		}
		shell(t, filepath.Dir(dir), "diff -r gone folder")
	}
}

func TestAGuardFollowsTheProcessesOwnChanges(t *testing.T) {
	g, dir := guarded(t)
	var working sync.WaitGroup
	for worker := range 4 {
		working.Go(func() {
			own, staged := fmt.Sprint(dir, "/data/", worker), fmt.Sprint(dir, "/stage-", worker)
			for range 10 {
				err := errors.Join(g.MkdirAll(staged+"/sub", 0o700), g.Link(dir+"/data/old", staged+"/sub/link"), g.Rename(staged, own),
					WriteFileOn(g, own+"/sub/link", nil), g.Rename(own+"/sub", own+"/moved"), g.Remove(own+"/moved/link"), g.RemoveAll(own))
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	done := make(chan struct{})
	go func() { working.Wait(); close(done) }()
	for ended := false; !ended; {
		select {
		case <-done:
			ended = true
		default:
		}
		if err := patrolOnce(g); err != nil {
			t.Fatal(err)
		}
	}
	if paths := g.paths(); len(paths) != 7 {
		t.Errorf("it knows %v", paths)
	}
	// What arrives in a directory that is renamed is guarded too.
	if err := errors.Join(g.Rename(dir+"/aside", dir+"/data/aside"), os.Remove(dir+"/data/aside/file")); err != nil {
		t.Fatal(err)
	}
	if err := patrolOnce(g); !errors.Is(err, ErrLost) {
		t.Error(err)
	}
}

func TestAPatrolReachesEveryFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, dir := guarded(t)
		for n := range 3 * pathsPerPatrol {
			if err := g.Link(dir+"/data/old", fmt.Sprint(dir, "/data/", n)); err != nil {
				t.Fatal(err)
			}
		}
		time.AfterFunc(time.Second, func() { os.Remove(dir + "/data/77") })
		defer time.AfterFunc(time.Minute, func() { g.lose(errors.New("nothing was noticed")) }).Stop()
		if err := g.Patrol(t.Context()); !errors.Is(err, ErrLost) || !strings.Contains(err.Error(), "data/77") {
			t.Error(err)
		}
	})
}

func BenchmarkConfirm(b *testing.B) {
	g, dir := guarded(b)
	for path := dir + "/data/old"; b.Loop(); {
		if err := Confirm(g, path); err != nil {
			b.Fatal(err)
		}
	}
}
