package golden

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

func TestMain(m *testing.M) { demotest.Main(m) }

// A step is a command, and how its reply begins. A star in that stands for any text, such as a time.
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
	{"LOOKUP captured", "map[amount:5 captured:3 *state:captured"}, {"LOOKUP released", "map[amount:* captured:0 *state:released"}, {"LOOKUP open", "map[amount:10 captured:0 *state:held"},
	{"CAPTURE captured 3", "3"}, {"CAPTURE open 6", "6"},
	{"TRANSFER new bank bob 1", "-8"}, {"BALANCE alice bob", "[[66 0] [42 0]]"},
	{"MGET plain lasting gone", "[value value <nil>]"}, {"PERSIST lasting", "1"}, {"INCR counter", "42"}, {"GETRANGE long 5000 -1", "end"},
}

// ledgerHistory follows the history from format.Third on. It uses accounts of its own, so the older questions keep their answers.
var ledgerHistory = []step{
	{"OPEN mint 0 UNLIMITED ASSET USD", "1"}, {"OPEN dora 50 FLOOR -20 ASSET USD", "1"}, {"OPEN cafe 0 ASSET USD", "1"},
	{"POST order MEMO coffee LEGS dora cafe 40 cafe mint 1", receipt}, {"POST foreign LEGS dora bob 1", "WRONGASSET"},
	{"POST refund REFUND order LEGS cafe dora 15", receipt},
	{"HOLD tab dora cafe 10 MEMO table", "15"}, {"ADJUST more tab 12", receipt}, {"ALTER freeze mint STATE FROZEN", receipt},
}

// cardHistory follows that from format.Fifth on, with accounts of its own too.
var cardHistory = []step{
	{"OPEN eve 500 DAILY 300 CEILING 900 ZONE +05:30", "1"}, {"OPEN pump 0", "1"},
	{"HOLD fuel eve pump UPTO 100 EX 1600000000 REF trip", receipt}, {"ADJUST extra fuel BY 20", receipt},
	{"POST bill HOLD fuel KEEP LEGS eve pump 40", receipt}, {"POST back REFUND fuel DRAWS LEGS pump eve 7", receipt},
	{"POST split REF snack LEGS eve pump 10 eve pump 0", receipt}, {"POST undo REFUND split LEGS pump eve 4", receipt},
}

// cardPostings is how many postings cardHistory makes.
const cardPostings = 9

var cardQuestions = []step{
	{"ACCOUNT eve", "map[asset: available:381 ceiling:900 daily:300 floor:0 held:80 * zone:+05:30]"},
	{"LOOKUP fuel", "map[* held:80 * paid:40 ref:trip refundable:33 "}, {"LOOKUP split", "map[* ref:snack refunded:4 "},
	{"HOLDS eve", "[[fuel ["}, {"FIND snack", "[[*-30 [kind transfer id undo *-29 [kind transfer id split *-28 [kind transfer id split "},
	{"POST back REFUND fuel DRAWS LEGS pump eve 7", "map[amount:7 * replayed:1"},
}

// cardRefusals are to cardQuestions what newRefusals are to ledgerQuestions.
var cardRefusals = []step{
	{"POST twice REFUND split LEGS pump eve 7", "EXCEEDS"}, {"POST overdrawn REFUND fuel DRAWS LEGS pump eve 34", "EXCEEDS"}, {"TRANSFER over eve pump 301", "LIMIT"},
}

// archivedHistory follows the repository's last snapshot, so only the archived log has it.
var archivedHistory = []step{
	{"POST round HOLD tab KEEP MEMO tea LEGS dora cafe 5", receipt}, {"POST again REFUND order LEGS cafe dora 20", receipt}, {"SET archived value", "OK"},
}

// ledgerQuestions are put to whatever is made from the files of format.Third or later.
var ledgerQuestions = []step{
	{"BALANCE mint dora cafe", "[[1 0] [33 7] [9 0]]"}, {"GET archived", "value"},
	{"ACCOUNT dora", "map[asset:USD available:33 floor:-20 held:7 state:open]"}, {"ACCOUNT mint", "map[asset:USD available:1 floor:none held:0 state:frozen]"},
	{"OPEN dora 50 FLOOR -20 ASSET USD STRICT", "0"}, {"OPEN dora 33 FLOOR -20 ASSET USD STRICT", "EXISTS"},
	{"LOOKUP order", "map[amount:40 cursor:*-16 from:dora legs:2 memo:coffee refunded:35 state:posted"}, {"LOOKUP tab", "map[amount:10 captured:5 * held:7 * memo:table state:held"},
	{"POST order MEMO coffee LEGS dora cafe 40 cafe mint 1", "map[amount:40 balance:10 cursor:*-16 replayed:1"}, {"POST foreign LEGS dora bob 1", "WRONGASSET"},
	{"POST round HOLD tab KEEP MEMO tea LEGS dora cafe 5", "map[amount:5 balance:13 cursor:*-22 replayed:1"},
	{"STATEMENT cafe", "[[*-23 [kind transfer id again *-22 [kind capture id round * memo tea asset USD *-18 [*-17 [*-16 [*-15 [kind open"},
	{"CAPTURE tab", "7"},
}

// newRefusals follow the ledger's questions. A restored cluster makes none of them final until resume-expiry.
var newRefusals = []step{{"POST excess REFUND order LEGS cafe dora 6", "EXCEEDS"}, {"TRANSFER thaw mint dora 1", "BLOCKED"}}

// lateCapture is a new refusal in every format.
var lateCapture = []step{{"CAPTURE released", "SETTLED"}}

// receipt is how the reply of a POST, an ADJUST or an ALTER begins.
const receipt = "map["

func ask(t *testing.T, d *demotest.Demo, steps []step) {
	t.Helper()
	for _, s := range steps {
		want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(s.reply), `\*`, ".*"))
		if got := d.Do(s.command); !want.MatchString(got) {
			t.Errorf("%s gave %s, want %s", s.command, got, s.reply)
		}
	}
}

// expectLedger counts the postings and asks the ledger's questions, in the formats that have a ledger.
func expectLedger(t *testing.T, d *demotest.Demo, v format.Version) {
	t.Helper()
	if v < format.Third {
		return
	}
	cards, paid := 0, ""
	if v >= format.Fifth {
		cards, paid = cardPostings, "paid:5 refundable:5 "
		ask(t, d, cardQuestions)
	}
	for command, want := range map[string]int{"XRANGE postings - +": 23 + cards, "STATEMENT bob": 4, "STATEMENT dora": 7} {
		if got := d.Do(command); strings.Count(got, "[kind ") != want {
			t.Errorf("%s gave %s, want %d postings", command, got, want)
		}
	}
	behindCards := strings.NewReplacer("memo:table ", "memo:table "+paid, "*-22 ", fmt.Sprintf("*-%d ", 22+cards), "*-23 ", fmt.Sprintf("*-%d ", 23+cards))
	for _, s := range ledgerQuestions {
		ask(t, d, []step{{s.command, behindCards.Replace(s.reply)}})
	}
}

// expectNewRefusals asks for the refusals that a format has.
func expectNewRefusals(t *testing.T, d *demotest.Demo, v format.Version) {
	t.Helper()
	if v >= format.Third {
		ask(t, d, newRefusals)
	}
	if v >= format.Fifth {
		ask(t, d, cardRefusals)
	}
}

func holdout(t *testing.T, args ...string) string {
	t.Helper()
	output, err := demotest.Run(t, args...)
	if err != nil {
		t.Fatalf("holdout %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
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
// It also leaves a backup of plain files, and an encrypted repository with two snapshots, the archived log and its key.
func writeCluster(t *testing.T) []byte {
	d := demotest.New(t)
	settings := cluster.DefaultSettings()
	settings.LogBytes, settings.StoreMemoryBytes = 16<<20, 64<<20 // for small files, but a log that outlasts a slow start
	first, err := demo.Start(demo.Options{Dir: d.Dir, BasePort: d.BasePort, Stores: 1, Binary: demotest.Binary(t), Settings: &settings})
	if err != nil {
		t.Fatal(err)
	}
	first.Close()
	recipient := strings.TrimSpace(holdout(t, "backup", "keygen", filepath.Join(d.Dir, "repository.key")))
	d.Start("--no-delay", "--backup-to", filepath.Join(d.Dir, "repository"), "--recipient", recipient)
	holdout(t, "store", "rate", "48MiB", "--dir", d.Dir)
	holdout(t, "backup", "--dir", d.Dir)
	d.AwaitStatus("every store to serve", func(s admin.Status) bool { return s.Health == admin.Healthy })
	d.Fault("stop sea/store-0")
	ask(t, d, history)
	d.AwaitVoters("ash", "chi", "dal", "sjc")
	ask(t, d, ledgerHistory)
	ask(t, d, cardHistory)
	holdout(t, "backup", "--dir", d.Dir)
	ask(t, d, archivedHistory)
	written := time.Now()
	holdout(t, "backup", filepath.Join(d.Dir, "backup"), "--plain", "--dir", d.Dir)
	d.AwaitStatus("the log to be archived", func(s admin.Status) bool { return s.Backup.Restorable.After(written.Add(time.Second)) })
	d.Stop(syscall.SIGTERM)
	forgetBackupLocation(t, d)
	return tar(t, nil, d.Dir, append([]string{"-c", "--exclude=*.spare", "backup", "repository", "repository.key", "cluster.toml"}, d.Cluster().Places()...)...)
}

// forgetBackupLocation takes a temporary path out of the cluster file.
func forgetBackupLocation(t *testing.T, d *demotest.Demo) {
	c := d.Cluster()
	c.Backup = nil
	text, err := c.Marshal()
	if err == nil {
		err = os.WriteFile(demo.ClusterFile(d.Dir), text, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheFoldersAndTheBackupOfEachFormatAreRead(t *testing.T) {
	t.Parallel()
	Each(t, "cluster.tar.gz", writeCluster, func(t *testing.T, v format.Version, archive []byte) {
		t.Parallel()
		d := demotest.New(t)
		tar(t, archive, d.Dir, "-x", "--no-same-owner")
		d.Start("--no-delay")
		expectLedger(t, d, v)
		ask(t, d, questions)
		ask(t, d, lateCapture)
		if v < format.Third { // the ledger begins with the first write after the raise
			ask(t, d, []step{{"STATEMENT bob", "[[*-3 [kind transfer id new *-1 [kind capture id open "}})
		}
		expectNewRefusals(t, d, v)
		status := d.AwaitStatus("the store that was behind to catch up", func(s admin.Status) bool { return s.Health == admin.Healthy })
		holdout(t, "scrub", "--dir", d.Dir)
		d.Stop(syscall.SIGTERM)
		expectFoldersTakenUp(t, d, d.Cluster().Places()...)

		backup := filepath.Join(d.Dir, "backup")
		holdout(t, "backup", "verify", backup)
		source := []string{backup}
		if v >= format.Third {
			source = []string{filepath.Join(d.Dir, "repository"), "--identity", filepath.Join(d.Dir, "repository.key")}
			holdout(t, append([]string{"backup", "verify"}, source...)...)
			expectPruneOnlyWithProof(t, source[0], source[2])
			source = acceptIfUnproven(t, v, source)
		}
		restored := demotest.Start(t, append([]string{"--no-delay", "--stores=1", "--restore"}, source...)...)
		expectLedger(t, restored, v)
		ask(t, restored, questions)
		ask(t, restored, []step{{"CAPTURE released", "UNAVAILABLE"}})
		holdout(t, "resume-expiry", "--dir", restored.Dir)
		ask(t, restored, lateCapture)
		expectNewRefusals(t, restored, v)
		if got := fmt.Sprint(status.Software.Format, restored.Status().Software.Format); got != fmt.Sprint(max(v, format.Oldest), format.Newest) {
			t.Errorf("the cluster and the restored one have the formats %s", got)
		}
	})
}

// acceptIfUnproven checks that only a repository of format 7 is called unproven, and returns the arguments that restore it.
func acceptIfUnproven(t *testing.T, v format.Version, source []string) []string {
	for _, args := range [][]string{{"backup", "list", source[0]}, append([]string{"backup", "verify"}, source...)} {
		if printed := holdout(t, args...); strings.Contains(printed, "unproven") != (v == format.Third) || strings.Contains(printed, "restorable") == (v == format.Third) {
			t.Errorf("%v says:\n%s", args, printed)
		}
	}
	if v != format.Third {
		return source
	}
	initialize := append([]string{"init", filepath.Join(t.TempDir(), "new"), "--site=ash=127.0.0.1", "--entry=nyc=127.0.0.1", "--restore"}, source...)
	if printed, err := demotest.Run(t, initialize...); err == nil || !strings.Contains(printed, "--unproven") {
		t.Errorf("without the flag, a restore gives %v:\n%s", err, printed)
	}
	holdout(t, append(initialize, "--unproven")...)
	return append(source, "--unproven")
}

// expectFoldersTakenUp reads the logs of some places. A process that could not read its folder would have been mended by the others, unnoticed.
func expectFoldersTakenUp(t *testing.T, d *demotest.Demo, places ...string) {
	for _, p := range d.Manifest().Processes {
		printed, _ := os.ReadFile(p.Log)
		for _, sign := range []string{"damaged", "unreadable", "empty", "rebuild"} {
			if slices.Contains(places, p.Name.Place()) && bytes.Contains(printed, []byte(sign)) {
				t.Errorf("%s did not take up its folder:\n%s", p.Name, printed)
			}
		}
	}
}

// expectPruneOnlyWithProof prunes two copies of a repository that has two snapshots. In one, all the data is damaged.
func expectPruneOnlyWithProof(t *testing.T, repository, key string) {
	for _, damaged := range []bool{false, true} {
		dir, want := t.TempDir(), 1
		err := os.CopyFS(dir, os.DirFS(repository))
		if damaged {
			objects, _ := filepath.Glob(dir + "/data/*/*") // the pattern is valid
			for _, name := range objects {
				data, reading := os.ReadFile(name)
				slices.Reverse(data)
				err = errors.Join(err, reading, os.WriteFile(name, data, 0o600))
			}
			want = 2
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, identity := range []string{"", key} {
			_ = exec.Command(demotest.Binary(t), "backup", "prune", dir, "--keep=0s", "--none-missing", "--identity="+identity).Run() // it may refuse
		}
		if left, _ := filepath.Glob(dir + "/snapshots/*/*"); len(left) != want {
			t.Errorf("with damaged = %v, a prune leaves %v", damaged, left)
		} else if !damaged {
			holdout(t, "backup", "verify", dir, "--identity", key)
		}
	}
}
