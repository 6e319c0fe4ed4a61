package engine

import (
	"bytes"
	"fmt"
	"testing"

	"holdout/internal/codec"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/keyhash"
)

// BenchmarkRights times all of a payment's way on which its user matters: the gateway parses, judges and encodes it,
// and the leader decodes and runs it. Only the last of a user's patterns matches.
func BenchmarkRights(b *testing.B) {
	for _, lines := range [][]string{{"TRANSFER %08d cust:1234567 shop 1"}, {"HOLD %08d cust:1234567 shop 1", "CAPTURE %08d"}} {
		for _, patterns := range []int{0, 1, 10, 100} {
			var debit []string
			for i := range patterns {
				debit = append(debit, fmt.Sprintf("cust:%d*", 123+patterns-1-i))
			}
			login := loginWith(b, "payments", true, nil, debit, nil)
			b.Run(fmt.Sprintf("%.4s/patterns=%d", lines[0], patterns), func(b *testing.B) { benchmarkPaymentsBy(b, login, lines) })
		}
	}
}

func benchmarkPaymentsBy(b *testing.B, login Login, lines []string) {
	l := newLaggingLeader(keyhash.Secret{1, 2})
	l.x.Advance(testEpoch)
	l.x.Activate(format.Sixth)
	batch := Batch{Stream: l.x.Register(), Number: 1, Commands: []Command{mustParse(b, "OPEN cust:1234567 1000000000000"), mustParse(b, "OPEN shop 0")}}
	l.run(batch)
	l.stored.apply(l.x.Finish())
	var commands [][][]byte
	for i := range benchmarkBatch {
		for _, line := range lines {
			commands = append(commands, words(fmt.Sprintf(line, i)))
		}
	}
	var frame []byte
	for done := 0; done < b.N; done += benchmarkBatch {
		frame = codec.AppendUint(frame[:0], len(commands))
		for _, args := range commands {
			c, _ := Parse(args)
			frame = c.By(login, format.Sixth).Append(frame)
		}
		batch.Number, batch.Confirmed, batch.Commands = batch.Number+1, batch.Number, ReadCommands(codec.NewReader(frame))
		if replies := l.run(batch); replies[len(commands)-1].Kind != KindInteger {
			b.Fatal(show(replies[len(commands)-1]))
		}
		l.x.Seal()
		key := schema.StreamKey(batch.Stream)
		record, _ := l.x.Lookup(key)
		l.stored[string(key)] = bytes.Clone(record) // and nothing else, so the ids are new each time
		l.x.Overlay().Drop(l.x.Overlay().Last())
	}
}
