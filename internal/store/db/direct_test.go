package db

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

func setKey(t *testing.T, name string, valueBytes int) engine.Effect {
	c, err := engine.Parse([][]byte{[]byte("SET"), []byte(name), make([]byte, valueBytes)})
	must(t, err)
	x := engine.NewExecutor(engine.Records{}, engine.Entry{}, 0, cluster.KnownSecret)
	x.Run(c)
	return x.Finish().Effects[0]
}

// The keys are few, so many a read is of an index before their last write. One partition is dropped on the way.
func TestAnAnswerFromMemoryIsThatOfAFullRead(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	d.table.Filled(cluster.AllPartitions())
	h, stream := storetest.NewHistory(), storetest.Key(engine.NamespaceStream, 0)
	h.Add(engine.Effect{Key: stream, Value: []byte("not in the table")})
	keys := [][]byte{stream, setKey(t, "large", 0).Key}
	keys = append(keys, storetest.Universe[:20]...)
	var reader MemoryReader
	answered := 0
	for step := range 300 {
		value := [][]byte{nil, {}, {byte(step)}, make([]byte, 2000)}[h.Random.IntN(4)]
		h.Add(engine.Effect{Key: storetest.Universe[1+2*h.Random.IntN(10)], Value: value}, setKey(t, "large", 10<<h.Random.IntN(12)))
		if follow(t, d, h); step%20 == 0 {
			must(t, d.Whitebox().WriteOldest())
		}
		if step == 200 {
			d.Amend(func(parts *PartitionState) { parts.Drop(Only(cluster.PartitionOf(d.Secret, keys[3])), h.Last()) })
		}
		for range 20 {
			f := &wire.Fetch{ID: h.Random.Uint64(), At: h.Last() + 1 - logpos.Index(h.Random.IntN(3)), Exact: h.Random.IntN(20) > 0, Abridge: h.Random.IntN(2) == 0, Present: 7}
			for slot := range uint32(h.Random.IntN(4)) {
				f.Keys, f.Slots, f.Limits = append(f.Keys, keys[h.Random.IntN(len(keys))]), append(f.Slots, slot), append(f.Limits, 1<<h.Random.IntN(16))
			}
			got := reader.Read(d, f)
			if got == nil {
				continue
			}
			answered++
			if want, err := d.Read(f, func() error { return nil }); err != nil || !bytes.Equal(wire.Encode(got), wire.Encode(want)) {
				t.Fatalf("step %d: %q were answered with %.50q, want %.300v, %v", step, f.Keys, got.Values, want, err)
			}
		}
	}
	if answered < 2800 {
		t.Errorf("only %d reads were answered", answered)
	}
}

func TestALongReadIsLeftToTheWorkers(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	h, small, larger := storetest.NewHistory(), setKey(t, "small", 1), setKey(t, "larger", 900)
	h.Add(small, larger)
	follow(t, d, h)
	isAnswered := func(key []byte, times int) bool {
		f := &wire.Fetch{At: h.Last(), Exact: true}
		for range times {
			f.Keys = append(f.Keys, key)
		}
		return new(MemoryReader).Read(d, f) != nil
	}
	if !isAnswered(small.Key, maxKeysFromMemory) || isAnswered(small.Key, maxKeysFromMemory+1) || !isAnswered(larger.Key, 200) || isAnswered(larger.Key, 300) {
		t.Error("a limit is not kept")
	}
}
