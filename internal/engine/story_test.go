package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/format"
)

// A story in testdata has lines of "COMMAND => reply". An error's code may
// stand for all of its text, except for ERR. A command after "other:" comes from
// a second connection. These steps are not commands:
//
//	wait 10s       the leader's clock moves
//	outage 10s     likewise, while the cluster is not writable
//	upgrade        all so far was written by release 1.1.0; the newest format becomes active, and postings begin
//	sweep => 2     every key is nominated; so many were due
//	records => 3   so many records are stored, beside postings and opening balances
//	drop           the store drops the ids that count as absent, and says how many
//	failover       a new leader takes over
func TestStories(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*/*.txt")
	if len(paths) == 0 {
		t.Fatal("no stories")
	}
	for _, path := range paths {
		t.Run(strings.TrimPrefix(path, "testdata/"), func(t *testing.T) {
			s := &session{world: newWorld(t)}
			tell(t, path, s.step)
		})
	}
}

var errorText = regexp.MustCompile(`(-(?:NOFUNDS|NOACCOUNT|NOHOLD|SETTLED|IDCONFLICT)) (leg \d+: account "[^"]*")?[a-z ]+`)

func tell(t *testing.T, path string, step func(line string) string) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, line := range strings.Split(string(text), "\n") {
		if line == "" || line[0] == '#' {
			continue
		}
		action, want, _ := strings.Cut(line, " => ")
		action = strings.TrimSpace(action)
		if got := step(action); got != want && errorText.ReplaceAllString(got, "$1") != want {
			t.Errorf("%s:%d: %s\n got %s\nwant %s", path, i+1, action, got, want)
		}
	}
}

// session plays the gateway's part in MULTI and WATCH.
type session struct {
	*world
	queuing, doomed bool
	queue           []Command
	watches         []Watch
}

func (s *session) step(line string) string {
	switch verb, rest, _ := strings.Cut(line, " "); verb {
	case "wait", "outage":
		d, err := time.ParseDuration(rest)
		if err != nil {
			s.t.Fatal(err)
		}
		if verb == "wait" {
			s.x.AddUptime(d)
		}
		s.waitUnwritable(d)
		return ""
	case "upgrade":
		s.beforeTheLedger().x.Activate(format.Newest)
		s.commit()
		return ""
	case "failover":
		s.failOver()
		return ""
	case "sweep":
		return show(s.sweep())
	case "drop":
		return fmt.Sprint(s.dropForgotten())
	case "records":
		count := 0
		for _, e := range s.stored {
			if !isOfLedger(e.Key) {
				count++
			}
		}
		return fmt.Sprint(count)
	case "other:":
		return show(s.do(mustParse(s.t, rest)))
	case "MULTI":
		s.queuing = true
		return "OK"
	case "EXEC":
		return s.exec()
	}
	return s.command(words(line))
}

func (s *session) command(args [][]byte) string {
	c, err := Parse(args)
	switch {
	case err != nil:
		s.doomed = s.queuing
		return show(Error(err.Error()))
	case s.queuing:
		s.queue = append(s.queue, c)
		return "QUEUED"
	case command.IsWord(args[0], "watch"):
		since := Time(s.do(c).Int)
		for _, key := range args[1:] {
			s.watches = append(s.watches, Watch{Key: key, Since: since})
		}
		return "OK"
	}
	return show(s.do(c))
}

func (s *session) exec() string {
	defer func() { *s = session{world: s.world} }()
	if s.doomed {
		return "-EXECABORT Transaction discarded because of previous errors."
	}
	return show(s.do(Transaction(s.queue, s.watches)))
}
