package sequencer

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// These are run for many numbers in place of #, the first list before a dispute and the second during it.
var (
	beforeADispute = []string{
		"OPEN a# 100000 DAILY 90000", "OPEN b# 100000", "OPEN shut# 0", "POST paid# REF sale# LEGS a# b# 100", "SET k# 1", "SET short# 1 EX 1",
		"HOLD captured# a# b# 10 REF c#", "HOLD released# a# b# 10 REF r#", "HOLD adjusted# a# b# 10 REF j#", "HOLD drawn# a# b# 10 REF d#",
		"HOLD expired# a# b# 10 EX 1 REF e#", "HOLD ended# a# b# 10 REF n#", "POST part# HOLD ended# LEGS a# b# 5",
	}
	duringADispute = []string{
		"TRANSFER t# a# b# 1", "POST p# REF order# LEGS a# b# 1 b# a# 0", "HOLD h# a# b# UPTO 5 REF booking#", "CAPTURE captured#", "RELEASE released#",
		"ADJUST more# adjusted# BY 1", "POST draw# HOLD drawn# KEEP LEGS a# b# 1", "POST late# HOLD ended# LATE LEGS a# b# 1",
		"POST back# REFUND paid# LEGS b# a# 1", "POST backpart# REFUND part# LEGS b# a# 1", "POST backnew# REFUND t# LEGS b# a# 1", "POST backhold# REFUND drawn# DRAWS LEGS b# a# 1",
		"OPEN new# 5 STRICT", "ALTER floor# a# FLOOR -5",
		"MULTI POST multi# REF basket# LEGS a# b# 1; POST undo# REFUND multi# LEGS b# a# 1; INCR count#",
		"EVAL lua# a# b#: redis.call('POST', KEYS[1], 'REF', KEYS[1], 'LEGS', KEYS[2], KEYS[3], 1); return redis.call('SET', KEYS[1], 1)",
		"SET k# 2", "MSET k# 3 l# 4", "SETNX m# 1", "MSETNX n# 1 o# 1", "SETEX p# 1 v", "PSETEX q# 500 v", "GETSET k# 5", "GETEX k# EX 100", "GETDEL l#",
		"APPEND k# 0", "SETRANGE k# 0 1", "INCR k#", "DECR k#", "INCRBY k# 2", "DECRBY k# 2", "INCRBYFLOAT k# 1", "DEL m#", "UNLINK n#", "RENAME o# r#", "RENAMENX r# s#",
		"COPY k# u#", "EXPIRE k# 100", "PEXPIRE k# 100000", "EXPIREAT k# 1900000000", "PEXPIREAT k# 1900000000000", "PERSIST k#",
	}
)

// parseAny also takes "MULTI command; command" and "EVAL key key: source".
func (r *rig) parseAny(line string) engine.Command {
	if rest, ok := strings.CutPrefix(line, "MULTI "); ok {
		var parts []engine.Command
		for part := range strings.SplitSeq(rest, ";") {
			parts = append(parts, r.parse(part))
		}
		return engine.Transaction(parts, nil)
	}
	rest, ok := strings.CutPrefix(line, "EVAL ")
	if !ok {
		return r.parse(line)
	}
	keys, source, _ := bytes.Cut([]byte(rest), []byte(":"))
	script, err := engine.Script(source, bytes.Fields(keys), nil, false)
	if err != nil {
		r.t.Fatal(err)
	}
	return script
}

// A party to a dispute can come back from an outage only if this holds.
func TestNoEntryChangesAFrozenRecordOfADisputedPartition(t *testing.T) {
	for _, spec := range command.Specs() {
		tried := slices.ContainsFunc(duringADispute, func(line string) bool { return strings.HasPrefix(line, strings.ToUpper(spec.Name)+" ") })
		if !spec.ReadOnly && !tried && spec.Name != "resend" && spec.Name != "import" { // the one writes nothing, and the other only into an empty cluster
			t.Errorf("no %s is tried", spec.Name)
		}
	}
	const rounds = 40
	r := newRig(t)
	r.active = format.Newest
	s := r.register()
	succeeded := map[string]int{}
	run := func(lines []string) {
		for n := range rounds {
			var numbered []string
			for _, line := range lines {
				numbered = append(numbered, strings.ReplaceAll(line, "#", fmt.Sprint(n)))
			}
			b := s.batch()
			for _, line := range numbered {
				b.Commands = append(b.Commands, s.parseAny(line))
			}
			s.send(b)
			s.settle()
			for i, reply := range s.answersTo(b)[0].Replies {
				if reply.Kind != engine.KindError {
					succeeded[lines[i]]++
				}
			}
		}
	}
	run(beforeADispute)
	var disputed cluster.PartitionSet
	for p := 3; p < cluster.Partitions; p += 8 { // partition 0 has the first blocks, which every refund needs
		disputed.Add(cluster.Partition(p))
		s.cluster.SetRuling(cluster.Partition(p), cluster.Ruling{Disputed: true})
	}
	s.table.Follow(s.cluster)
	began := len(s.log)
	run(duringADispute)
	s.pass(2 * time.Second)
	for _, line := range slices.Concat(beforeADispute, duringADispute) {
		if succeeded[line] == 0 {
			t.Errorf("%s never succeeded", line)
		}
	}

	listings := 0
	check := func(key, _ []byte) {
		if disputed.Has(cluster.PartitionOf(s.cluster.HashSecret, key)) && schema.IsFrozenByDispute(key) {
			t.Errorf("%q was written", key)
		} else if disputed.Has(cluster.PartitionOf(s.cluster.HashSecret, key)) && key[0] == stored.EntryNamespace {
			listings++
		}
	}
	for _, entry := range s.log[began:] {
		for _, e := range entry.Effects {
			if e.Key[0] != posting.Namespace {
				check(e.Key, e.Value)
			} else if err := stored.Records(e.Value, time.Duration(entry.Uptime), s.cluster.HashSecret.Hash, check); err != nil {
				t.Fatal(err)
			}
		}
	}
	if listings == 0 {
		t.Error("no reference lay in a disputed partition")
	}
}
