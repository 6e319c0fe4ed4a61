package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestTableAgreesWithAMap(t *testing.T) {
	for _, table := range []*Table{{}, Named(nil)} {
		twin, random := Records{}, rand.New(rand.NewPCG(1, 2))
		for step := range 20_000 {
			key := fmt.Append(nil, random.IntN(5000))
			got, found := table.Lookup(key)
			if want, there := twin.Lookup(key); found != there || !bytes.Equal(got, want) || len(table.Keys()) != len(twin) {
				t.Fatalf("step %d: %s is %q, %v among %d; want %q, %v among %d", step, key, got, found, len(table.Keys()), want, there, len(twin))
			}
			var value []byte
			if step%3 > 0 {
				value = fmt.Append(nil, step)
			}
			number := table.Want(key)
			if _, still := table.Lookup(key); still != found || table.Complete() != found {
				t.Fatalf("step %d: once wanted, %s is fetched: %v, and the table complete: %v; want %v", step, key, still, table.Complete(), found)
			}
			table.Set(number, value)
			twin[string(key)] = value
		}
	}
}
