package acceptance

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/ports"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/store"
)

var everyFile = flag.Bool("every-file", false, "harm every file of the last site in every way, which takes about a quarter of an hour")

// harms give what is left of a file, or nil for nothing. They leave out the zeros at its end, which a segment of the log has ready.
var harms = map[string]func(content []byte, used int) []byte{
	"removed":        func([]byte, int) []byte { return nil },
	"emptied":        func(b []byte, _ int) []byte { return b[:0] },
	"halved":         func(b []byte, used int) []byte { return b[:used/2] },
	"flipped-first":  func(b []byte, _ int) []byte { b[0] ^= 1; return b },
	"flipped-middle": func(b []byte, used int) []byte { b[used/2] ^= 1; return b },
	"flipped-last":   func(b []byte, used int) []byte { b[used-1] ^= 1; return b },
}

// The last site comes back with one file harmed. Its operator does what status, the errors and the runbooks say,
// and no more. No answer may be wrong on the way, and it must end with every write. A good copy of the file is put
// back only where the site has those data nowhere else, and so nothing else may have been deleted by then.
func TestNoHarmToOneFileOfTheLastSiteCostsMoreThanThatFile(t *testing.T) {
	t.Parallel()
	if !*everyFile {
		s := newLastSite(t, siteShape{copies: 1, logBytes: tinyLog, end: syscall.SIGTERM})
		for _, c := range [][2]string{{"log/wal/*.log", "removed"}, {"store-0/data/MANIFEST-*", "flipped-middle"}, {"store-1/data/*.index", "halved"}} {
			files := s.files("chi/" + c[0])
			s.try(t, files[len(files)-1], c[1])
		}
		return
	}
	for name, shape := range map[string]siteShape{
		"stopped":    {copies: 1, logBytes: tinyLog, end: syscall.SIGTERM},
		"killed":     {copies: 1, logBytes: tinyLog, end: syscall.SIGKILL},
		"whole-log":  {copies: 1, logBytes: ampleLog, end: syscall.SIGKILL},
		"two-copies": {copies: 2, logBytes: tinyLog, end: syscall.SIGKILL},
	} {
		for _, harm := range slices.Sorted(maps.Keys(harms)) {
			t.Run(name+"/"+harm, func(t *testing.T) {
				t.Parallel()
				s := newLastSite(t, shape)
				for _, file := range slices.Concat(s.files("chi/*/*"), s.files("chi/*/*/*"), s.files("chi/*/*/*/*"), s.files("chi/*/*/*/*/*")) {
					s.try(t, file, harm)
				}
			})
		}
	}
}

// The site keeps two copies, and each has a harmed file. No operator is needed.
func TestTheLastSitesTwoDamagedCopiesMakeAWhole(t *testing.T) {
	if t.Parallel(); !*everyFile {
		t.Skip("only with -every-file; the store's own tests have these cases")
	}
	s := newLastSite(t, siteShape{copies: 2, logBytes: tinyLog, end: syscall.SIGKILL})
	for _, c := range [][4]string{
		{"*.records", "flipped-first", "*.records", "flipped-middle"},
		{"*.records", "flipped-first", "*.records", "flipped-last"},
		{"*.records", "halved", "*.records", "flipped-first"},
		{"*.records", "removed", "*.sst", "removed"},
		{"*.sst", "emptied", "*.records", "flipped-last"},
	} {
		s.try(t, s.files("chi/store-0/data/" + c[0])[0], c[1], func(s *lastSite) { s.harm(s.files("chi/store-1/data/" + c[2])[0], c[3]) })
	}
}

const (
	tinyLog       = 128 << 10
	sweptAccounts = 200
	sweptPayments = 10_000 // enough for the ids to have an index
	latePayments  = 20     // of those, the ones that the stores have no time to flush
)

type siteShape struct {
	copies   int
	logBytes int64
	end      syscall.Signal
}

// lastSite is a cluster whose other site has died, and an image of all its folders.
type lastSite struct {
	siteShape
	t        *testing.T
	cluster  *cluster.Cluster
	dir      string
	image    fs.FS
	children map[cluster.Process]*demotest.Child
	replies  []string // to the payments
}

func newLastSite(t *testing.T, shape siteShape) *lastSite {
	demotest.Binary(t) // before the ports are held
	c := cluster.Loopback([]string{"chi", "ash"}, []string{"nyc", "den", "lax"}, 2, ports.Reserve(t))
	c.Settings.LogBytes, c.Settings.StoreMemoryBytes, c.Settings.CommandDeadline = shape.logBytes, 8<<20, 2*time.Second
	c.Sites[0].Copies = shape.copies
	c.Sites[0].Deal()
	s := &lastSite{siteShape: shape, t: t, cluster: c, dir: t.TempDir(), children: map[cluster.Process]*demotest.Child{}}
	text, err := c.Marshal()
	must(t, err)
	must(t, os.WriteFile(s.path("cluster.toml"), text, 0o644))
	for _, p := range c.Processes() {
		if p.Role() == cluster.RoleLog || p.Role() == cluster.RoleWitness {
			mustRun(t, "format", string(p), "--cluster", s.path("cluster.toml"), "--dir", s.path(string(p)))
		}
	}
	s.start(c.Processes()...)
	s.awaitVoters(2)
	s.stop(syscall.SIGKILL, c.ProcessesAt("ash")...)
	s.awaitVoters(1)

	s.mustDo(sweptAccounts, func(n int) []any { return []any{"OPEN", account(n), openingBalance} })
	s.mustDo(sweptAccounts, func(n int) []any { return []any{"SET", fmt.Sprint("key-", n), n} })
	if *everyFile { // for more tables
		s.pay(sweptPayments / 2)
		s.awaitFlush()
	}
	s.pay(sweptPayments - latePayments)
	s.awaitFlush()
	demotest.Await(t, "the log to be trimmed", func() error {
		if own := s.logStatus(); shape.logBytes == tinyLog && own.Base <= 1 {
			return fmt.Errorf("its base is %d", own.Base)
		}
		return nil
	})
	s.pay(sweptPayments)
	if shape.end == syscall.SIGTERM {
		s.awaitStores("to apply all", func(own store.Status) logpos.Index { return own.Applied.Index })
	}
	s.stop(shape.end, c.Processes()...)
	image := t.TempDir()
	must(t, os.CopyFS(image, os.DirFS(s.dir)))
	s.image = os.DirFS(image)
	return s
}

func account(n int) string { return fmt.Sprint("account-", n%sweptAccounts) }

func payment(n int) []any {
	return []any{"TRANSFER", fmt.Sprint("payment-", n), account(n), account(n + 1 + n%7), 1 + n%3}
}

func (s *lastSite) pay(upTo int) {
	from := len(s.replies)
	s.replies = append(s.replies, s.mustDo(upTo-from, func(n int) []any { return payment(from + n) })...)
}

func (s *lastSite) path(name string) string { return filepath.Join(s.dir, name) }

func (s *lastSite) files(pattern string) []string {
	names, err := fs.Glob(s.image, pattern)
	must(s.t, err)
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := fs.Stat(s.image, name)
		return err != nil || info.IsDir()
	})
}

func (s *lastSite) start(processes ...cluster.Process) {
	for _, p := range processes {
		cmd := demotest.Command(s.t, "serve", string(p), "--cluster", s.path("cluster.toml"), "--dir", s.path(string(p)))
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
		s.children[p] = demotest.Spawn(s.t, cmd)
	}
}

func (s *lastSite) stop(signal syscall.Signal, processes ...cluster.Process) {
	for _, p := range processes {
		s.children[p].Process.Signal(signal)
	}
	for _, p := range processes {
		s.children[p].Wait()
		if _, rest, found := strings.Cut("\n"+s.children[p].Output(), "\npanic: "); found {
			s.t.Errorf("%s panicked: %.4000s", p, rest)
		}
	}
}

func (s *lastSite) status() admin.Status {
	return admin.Collect(s.t.Context(), adminrpc.NewClient(s.cluster))
}

func (s *lastSite) logStatus() (status logapi.Status) {
	admin.Ask(s.t.Context(), adminrpc.NewClient(s.cluster), "chi/log", &status)
	return status
}

func (s *lastSite) storeStatus(p cluster.Process) (status store.Status) {
	admin.Ask(s.t.Context(), adminrpc.NewClient(s.cluster), p, &status)
	return status
}

func (s *lastSite) awaitVoters(n int) {
	demotest.Await(s.t, fmt.Sprint(n, " voters"), func() error {
		if status := s.status(); !status.Writable || len(status.Voters) != n || !status.Entries["nyc"].Writable {
			return errors.New(status.String())
		}
		return nil
	})
}

func (s *lastSite) awaitFlush() {
	s.awaitStores("to flush", func(own store.Status) logpos.Index { return own.Flushed })
}

func (s *lastSite) awaitStores(what string, reached func(store.Status) logpos.Index) {
	now := s.logStatus().Voting.Released.Index
	for _, p := range s.cluster.Stores("chi") {
		demotest.Await(s.t, string(p)+" "+what, func() error {
			if own := s.storeStatus(p); reached(own) < now {
				return fmt.Errorf("%+v", own)
			}
			return nil
		})
	}
}

// do sends commands, and gives their replies. That is empty where the cluster has refused.
func (s *lastSite) do(count int, command func(n int) []any) (replies []string, refusal error) {
	client := redis.NewClient(&redis.Options{Addr: s.cluster.Entries[0].Gateways[0].Client, MaxRetries: -1, ReadTimeout: demotest.Patience})
	defer client.Close()
	replies = make([]string, count)
	for from := 0; from < count && refusal == nil; from += 500 {
		pipeline := client.Pipeline()
		for n := from; n < min(from+500, count); n++ {
			pipeline.Do(s.t.Context(), command(n)...)
		}
		sent, broken := pipeline.Exec(s.t.Context())
		for n, c := range sent {
			reply, err := c.(*redis.Cmd).Result()
			var answer redis.Error
			switch {
			case err == nil && reply == nil:
				refusal = broken
			case err == nil:
				replies[from+n] = fmt.Sprint(reply)
			case errors.As(err, &answer) && !refusals.MatchString(err.Error()):
				replies[from+n] = err.Error()
			default:
				refusal = err
			}
		}
	}
	return replies, refusal
}

var refusals = regexp.MustCompile(`^(UNAVAILABLE|UNKNOWN)`)

func (s *lastSite) mustDo(count int, command func(n int) []any) (replies []string) {
	demotest.Await(s.t, "the replies", func() (err error) {
		replies, err = s.do(count, command)
		return err
	})
	return replies
}

// audit fails the test on any wrong answer, and returns any refusal. Each payment is sent again: one that was
// forgotten would pay twice. If the late ones were given up, that makes them anew, with the same replies.
func (s *lastSite) audit(lateGivenUp bool) error {
	balances := make([]int, sweptAccounts)
	for n := range sweptPayments {
		balances[n%sweptAccounts] -= 1 + n%3
		balances[(n+1+n%7)%sweptAccounts] += 1 + n%3
	}
	check := func(count int, command func(int) []any, want func(int) string) error {
		replies, refusal := s.do(count, command)
		for n, got := range replies {
			if got != "" && got != want(n) {
				s.t.Fatalf("wrong answer: %v gave %s, want %s", command(n), got, want(n))
			}
		}
		return refusal
	}
	checkBalances := func() error {
		return check(sweptAccounts, func(n int) []any { return []any{"BALANCE", account(n)} },
			func(n int) string { return fmt.Sprintf("[[%d 0]]", openingBalance+balances[n]) })
	}
	err := check(sweptAccounts, func(n int) []any { return []any{"GET", fmt.Sprint("key-", n)} }, func(n int) string { return fmt.Sprint(n) })
	if err == nil && !lateGivenUp {
		err = checkBalances()
	}
	if err == nil {
		err = check(sweptPayments, payment, func(n int) string { return s.replies[n] })
	}
	if err == nil {
		err = checkBalances()
	}
	if err == nil {
		err = check(1, func(int) []any { return []any{"SET", "new", 1} }, func(int) string { return "OK" })
	}
	return err
}

func (s *lastSite) try(t *testing.T, file, harm string, more ...func(*lastSite)) {
	if content, _ := fs.ReadFile(s.image, file); usedBytes(content) == 0 && harm != "removed" {
		return
	}
	t.Run(strings.ReplaceAll(file, "/", ":"), func(t *testing.T) {
		o := &siteOperator{lastSite: *s, file: file}
		o.t, o.children = t, map[cluster.Process]*demotest.Child{}
		o.owner = cluster.Process(path.Join(strings.Split(file, "/")[:2]...))
		must(t, os.RemoveAll(s.dir))
		must(t, os.CopyFS(s.dir, s.image))
		o.harm(file, harm)
		for _, harm := range more {
			harm(&o.lastSite)
		}
		alive := slices.DeleteFunc(s.cluster.Processes(), func(p cluster.Process) bool { return p.Place() == "ash" })
		o.start(alive...)
		demotest.Await(t, "a way out", o.step)
		o.stop(syscall.SIGKILL, alive...)
		t.Logf("%s %s: the operator's steps were %v", file, harm, o.steps)
	})
}

func usedBytes(content []byte) int { return len(bytes.TrimRight(content, "\x00")) }

func (s *lastSite) harm(file, harm string) {
	content, err := fs.ReadFile(s.image, file)
	must(s.t, err)
	if left := harms[harm](content, usedBytes(content)); left == nil {
		must(s.t, os.Remove(s.path(file)))
	} else {
		must(s.t, os.WriteFile(s.path(file), left, 0o644))
	}
}

// siteOperator brings a last site back.
type siteOperator struct {
	lastSite
	file  string // that was harmed
	owner cluster.Process
	steps []string
}

var (
	identityAdvice = regexp.MustCompile(`write (\{".*\}) to identity.json`)
	segmentName    = regexp.MustCompile(`/wal/\d+\.log$`)
	storeDataName  = regexp.MustCompile(`\.sst$|\.sorted$|\.records$|/MANIFEST-\d+$`)
)

// step does what is called for, and returns nil once all is well.
func (o *siteOperator) step() error {
	if child := o.children[o.owner]; child.Ended() {
		advice := identityAdvice.FindStringSubmatch(child.Output())
		if advice == nil || path.Base(o.file) != "identity.json" || !o.takes("identity") {
			o.t.Fatalf("dead end: %s has ended", o.owner)
		}
		must(o.t, os.WriteFile(o.path(o.file), []byte(advice[1]), 0o644))
		o.start(o.owner)
	}
	status := o.status()
	onlyCopy := storeDataName.MatchString(o.file) && o.copies == 1 && o.logBytes == tinyLog
	switch {
	case onlyCopy && strings.Contains(o.storeStatus(o.owner).Problem, "no other site can supply") && o.takes("good copy"):
		o.putBack()
	case segmentName.MatchString(o.file) && advisesRecovery(status) && o.storesAnswer() && o.takes("recover"):
		o.recoverFromStores(status)
	case status.Leader != "": // it may answer reads, whatever status says
		if err := o.audit(o.end == syscall.SIGKILL && slices.Contains(o.steps, "recover")); err != nil {
			return fmt.Errorf("%w\n%v", err, status)
		}
		return nil
	}
	return errors.New(status.String())
}

func advisesRecovery(status admin.Status) bool {
	return strings.Contains(status.Remedy, "`holdout recover` goes on from")
}

// takes reports whether a step is new.
func (o *siteOperator) takes(step string) bool {
	if slices.Contains(o.steps, step) {
		return false
	}
	o.steps = append(o.steps, step)
	return true
}

func (o *siteOperator) storesAnswer() bool {
	return !slices.ContainsFunc(o.cluster.Stores("chi"), func(p cluster.Process) bool { return o.storeStatus(p).Applied.Index == 0 })
}

// putBack follows "A damaged last copy".
func (o *siteOperator) putBack() {
	o.stop(syscall.SIGTERM, o.owner)
	content, err := fs.ReadFile(o.image, o.file)
	must(o.t, err)
	must(o.t, os.WriteFile(o.path(o.file), content, 0o644))
	o.start(o.owner)
}

// recoverFromStores follows "The last log is lost".
func (o *siteOperator) recoverFromStores(status admin.Status) {
	whole := strings.Contains(status.Remedy, "no longer reaches back")
	if whole && o.takes("stop leading") {
		witnesses := slices.DeleteFunc(o.cluster.Processes(), func(p cluster.Process) bool { return p.Role() != cluster.RoleWitness })
		o.stop(syscall.SIGTERM, append(witnesses, o.owner)...)
		o.start(o.owner)
		defer o.start(witnesses...)
	}
	demotest.Await(o.t, "the recovery", func() error {
		cmd := demotest.Command(o.t, "recover", "--cluster", o.path("cluster.toml"), "--destroyed", "ash")
		cmd.Stdin = strings.NewReader("recover from chi\n")
		if recovery := demotest.Spawn(o.t, cmd); recovery.Wait() != nil {
			return errors.New(recovery.Output())
		}
		return nil
	})
	if whole || !strings.Contains(status.Remedy, "from the stores") {
		return // the log went on, and may rightly have trimmed some
	}
	for _, segment := range slices.DeleteFunc(o.files("chi/log/wal/*.log"), func(name string) bool { return name == o.file }) {
		if kept, _ := filepath.Glob(o.path("chi/log/wal-*/" + path.Base(segment))); kept == nil {
			o.t.Errorf("%s was intact, and is gone", segment)
		}
	}
}
