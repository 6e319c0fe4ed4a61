package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// homestead does without the demo. It restores a backup into one site of a cluster of another shape, made by hand as the
// documents say. Then that site dies, and another, so that the last has only what it copied.
func homestead(s *stage) {
	b, transfers := s.leaveOnlyABackup()
	file := filepath.Join(s.dir, "cluster.toml")
	byHand := func(format string, args ...any) string {
		out, err := s.holdout(cmd(format, args...)...)
		if err != nil {
			must(fmt.Errorf("holdout %v: %w: %s", cmd(format, args...), err, out))
		}
		return out
	}
	byHand("init %s --restore %s --first-port %d --client-port %d --site a=127.0.1.1,127.0.1.2,127.0.1.3,127.0.1.4 --site b=127.0.2.1 "+
		"--site c=127.0.3.1,127.0.3.2,127.0.3.3 --entry den=127.0.4.1 --entry nyc=127.0.5.1", s.dir, b.folder, s.port+1, s.port)
	s.secure = true
	must(os.WriteFile(filepath.Join(s.dir, "demo.json"), fmt.Appendf(nil, `{"gateways": {"den": "127.0.4.1:%d"}}`, s.port), 0o644)) // for dial
	must(os.Mkdir(filepath.Join(s.dir, "logs"), 0o755))
	order := s.shuffled([]string{"a", "b", "c"})
	names := strings.Fields("a/log a/store-0 a/store-1 a/store-2 b/log b/store-0 c/log c/store-0 c/store-1 den/gateway den/witness nyc/gateway nyc/witness")
	where := func(name string) string {
		return fmt.Sprintf("%s --cluster %s --dir %s", name, file, filepath.Join(s.dir, name))
	}
	for _, name := range names {
		if strings.HasPrefix(name, order[0]+"/store") {
			byHand("restore %s --from %s", where(name), b.folder)
		} else if role := filepath.Base(name); role == "log" || role == "witness" {
			byHand("format %s", where(name))
		}
	}
	kills := map[string]func(){}
	for _, name := range s.shuffled(names) {
		kills[name] = s.serve(name, cmd("%s", where(name)))
		defer kills[name]()
		s.wait(0, 0.5)
	}
	healthy := func() bool { return strings.HasPrefix(byHand("status --cluster %s", file), "HEALTHY") }
	s.check(backedUp, eventually(time.Minute, healthy), "the restored cluster is not healthy: %s", byHand("status --cluster %s", file))
	kept := s.readCut(transfers)
	kept.judge(s.verdict, backedUp, b.from, b.to)
	for _, site := range order[:2] {
		s.wait(15, 15)
		s.note("kill %s", site)
		for name, kill := range kills {
			if filepath.Dir(name) == site {
				kill()
			}
		}
		again := s.readCut(transfers)
		s.check(backedUp, slices.Equal(again.has, kept.has) && again.balances.String() == kept.balances.String(), "without %s there is another history", site)
	}
}

// serve runs a process that the demo does not know of.
func (s *stage) serve(name string, args []string) (kill func()) {
	out, err := os.Create(filepath.Join(s.dir, "logs", "by-hand-"+strings.ReplaceAll(name, "/", "-")))
	must(err)
	defer out.Close()
	p := exec.Command(s.binary, append([]string{"serve"}, args...)...)
	p.Stdout, p.Stderr = out, out
	must(p.Start())
	return func() {
		p.Process.Kill()
		p.Wait()
	}
}
