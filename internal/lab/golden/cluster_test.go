package golden

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

func TestMain(m *testing.M) { demotest.Main(m) }

// A step is a command, and how its reply begins.
type step struct{ command, reply string }

// history makes a record of each kind. Its deadlines are fifty years off.
var history = []step{
	{"OPEN bank 0 UNLIMITED", "1"}, {"OPEN alice 100", "1"}, {"OPEN bob 0", "1"},
	{"TRANSFER paid alice bob 30", "70"}, {"TRANSFER legs bank alice 7 alice bob 2", "-7"}, {"TRANSFER refused bob alice 99", "NOFUNDS"},
	{"HOLD open alice bob 10 EX 1600000000", "65"},
	{"HOLD captured alice bob 5", "60"}, {"CAPTURE captured 3", "3"},
	{"HOLD released alice bob 4", "58"}, {"RELEASE released", "4"},
	{"SET plain value", "OK"}, {"SET lasting value EX 1600000000", "OK"}, {"INCRBY counter 41", "41"},
	{"SET gone value", "OK"}, {"DEL gone", "1"}, {"SETRANGE long 5000 end", "5003"},
}

// questions are put to whatever is made from the files, of any format.
var questions = []step{
	{"BALANCE bank alice bob", "[[-7 0] [62 10] [35 0]]"},
	{"TRANSFER paid alice bob 30", "70"}, {"TRANSFER paid alice bob 31", "IDCONFLICT"}, {"TRANSFER refused bob alice 99", "NOFUNDS"},
	{"CAPTURE captured 3", "3"}, {"CAPTURE released", "SETTLED"}, {"CAPTURE open 6", "6"},
	{"TRANSFER new bank bob 1", "-8"}, {"BALANCE alice bob", "[[66 0] [42 0]]"},
	{"MGET plain lasting gone", "[value value <nil>]"}, {"PERSIST lasting", "1"}, {"INCR counter", "42"}, {"GETRANGE long 5000 -1", "end"},
}

func ask(t *testing.T, d *demotest.Demo, steps []step) {
	t.Helper()
	for _, s := range steps {
		if got := d.Do(s.command); !strings.HasPrefix(got, s.reply) {
			t.Errorf("%s gave %s, want %s", s.command, got, s.reply)
		}
	}
}

// expectPostings counts those that the history has made, in the formats that keep them.
func expectPostings(t *testing.T, d *demotest.Demo, v format.Version) {
	t.Helper()
	if v < format.Third {
		return
	}
	for command, want := range map[string]int{"XRANGE postings - +": 12, "STATEMENT bob": 4} {
		if got := d.Do(command); strings.Count(got, "[kind ") != want {
			t.Errorf("%s gave %s, want %d postings", command, got, want)
		}
	}
}

func holdout(t *testing.T, args ...string) {
	t.Helper()
	if output, err := demotest.Run(t, args...); err != nil {
		t.Fatalf("holdout %s: %v\n%s", strings.Join(args, " "), err, output)
	}
}

func tar(t *testing.T, input []byte, dir string, args ...string) []byte {
	t.Helper()
	cmd := exec.Command("tar", append([]string{"-C", dir, "-zf", "-"}, args...)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), t.Output()
	os.MkdirAll(dir, 0o755) // tar will say why not
	output, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return output
}

// writeCluster leaves a store that has applied none of the history, so that it must
// be read from the logs, and a layout and a membership that have changed.
func writeCluster(t *testing.T) []byte {
	d := demotest.New(t)
	settings := cluster.DefaultSettings()
	settings.LogBytes, settings.StoreMemoryBytes = 1<<20, 64<<20 // for small files, on any machine
	first, err := demo.Start(demo.Options{Dir: d.Dir, BasePort: d.BasePort, Stores: 1, Binary: demotest.Binary(t), Settings: &settings})
	if err != nil {
		t.Fatal(err)
	}
	first.Close()
	d.Start("--no-delay")
	holdout(t, "store", "rate", "48MiB", "--dir", d.Dir)
	d.AwaitStatus("every store to serve", func(s admin.Status) bool { return s.Health == admin.Healthy })
	d.Fault("stop sea/store-0")
	ask(t, d, history)
	d.AwaitVoters("ash", "chi", "dal", "sjc")
	holdout(t, "backup", filepath.Join(d.Dir, "backup"), "--dir", d.Dir)
	d.Stop(syscall.SIGTERM)
	return tar(t, nil, d.Dir, append([]string{"-c", "--exclude=*.spare", "backup", "cluster.toml"}, d.Cluster().Places()...)...)
}

func TestTheFoldersAndTheBackupOfEachFormatAreRead(t *testing.T) {
	Each(t, "cluster.tar.gz", writeCluster, func(t *testing.T, v format.Version, archive []byte) {
		d := demotest.New(t)
		tar(t, archive, d.Dir, "-x", "--no-same-owner")
		d.Start("--no-delay")
		expectPostings(t, d, v)
		ask(t, d, questions)
		status := d.AwaitStatus("the store that was behind to catch up", func(s admin.Status) bool { return s.Health == admin.Healthy })
		holdout(t, "scrub", "--dir", d.Dir)
		d.Stop(syscall.SIGTERM)
		// A process that could not read its folder would have been mended by the others, unnoticed.
		for _, p := range d.Manifest().Processes {
			printed, _ := os.ReadFile(p.Log)
			for _, sign := range []string{"damaged", "unreadable", "empty", "rebuild"} {
				if bytes.Contains(printed, []byte(sign)) {
					t.Errorf("%s did not take up its folder:\n%s", p.Name, printed)
				}
			}
		}

		backup := filepath.Join(d.Dir, "backup")
		holdout(t, "backup", "verify", backup)
		restored := demotest.Start(t, "--no-delay", "--stores=1", "--restore", backup)
		expectPostings(t, restored, v)
		ask(t, restored, questions)
		if got := fmt.Sprint(status.Software.Format, restored.Status().Software.Format); got != fmt.Sprint(v, format.Newest) {
			t.Errorf("the cluster and the restored one have the formats %s", got)
		}
	})
}
