package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestTableAgreesWithAMap(t *testing.T) {
	for _, table := range []*Table{{}, NewTable(0), NewTable(100)} {
		twin, random := Records{}, rand.New(rand.NewPCG(1, 2))
		for step := range 20_000 {
			key := fmt.Append(nil, random.IntN(5000))
			got, found := table.Lookup(key)
			if want, there := twin.Lookup(key); found != there || !bytes.Equal(got, want) || table.Len() != len(twin) {
				t.Fatalf("step %d: %s is %q, %v among %d; want %q, %v among %d", step, key, got, found, table.Len(), want, there, len(twin))
			}
			var value []byte
			if step%3 > 0 {
				value = fmt.Append(nil, step)
			}
			table.Put(key, value)
			twin[string(key)] = value
		}
	}
}
