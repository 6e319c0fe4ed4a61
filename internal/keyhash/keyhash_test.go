package keyhash

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// Data on disk depends on these values. The first is the example in SipHash's paper.
func TestTheHashNeverChanges(t *testing.T) {
	const text = "000102030405060708090a0b0c0d0e0f"
	var s Secret
	if err := s.UnmarshalText([]byte(text)); err != nil {
		t.Fatal(err)
	}
	again, _ := s.MarshalText()
	got := fmt.Sprintf("%x %s %s", s.Hash([]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}), s.Fingerprint(), again)
	if want := "a129ca6149be45e5 a3817f04 " + text; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

func TestKeysThatShareAPartitionUnderOneSecretSpreadUnderAnother(t *testing.T) {
	known, secret := Secret{1, 2}, Secret{1, 3}
	partitions := map[uint64]bool{}
	for i, found := 0, 0; found < 256; i++ {
		if key := fmt.Appendf(nil, "ipayment-%d", i); known.Hash(key)>>56 == 0 {
			partitions[secret.Hash(key)>>56], found = true, found+1
		}
	}
	if len(partitions) < 120 { // 162 are expected, give or take 5
		t.Fatalf("they fell into %d partitions", len(partitions))
	}
}

func BenchmarkHash(b *testing.B) {
	for _, size := range []int{12, 37, 64} {
		key, s := make([]byte, size), Secret{1, 2}
		for name, hash := range map[string]func([]byte) uint64{"siphash": s.Hash, "xxhash": xxhash.Sum64} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				for b.Loop() {
					hash(key)
				}
			})
		}
	}
}
