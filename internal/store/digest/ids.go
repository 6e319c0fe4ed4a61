package digest

import (
	"cmp"
	"errors"
	"hash/maphash"
	"math"

	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/wire"
)

// idsPerPass take 32 MiB of memory.
const idsPerPass = 2 << 20

// IDs describes some settled ids of one partition that are to be summed even on a full disk.
type IDs struct {
	Secret  keyhash.Secret
	Horizon engine.Uptime
	Scratch Scratch
	GoOn    func() error
	// Walk visits the same records whenever it is called, until visit returns false.
	Walk func(visit func(key, value []byte) bool) error
}

// Sum gives what a Summer would. Without room for a scratch file it walks the ids several times, and sums a share
// of them in memory each time. Equal ids fall into the same share, so the shares' sums add up to that of the whole.
func (ids IDs) Sum() (wire.Sum, error) { return ids.sum(defaultRunHashes, idsPerPass) }

func (ids IDs) sum(runHashes int, perPass uint64) (total wire.Sum, err error) {
	if sum, err := ids.sumWhere(runHashes, func([]byte) bool { return true }); !errors.Is(err, ErrNoRoom) {
		return sum, err
	}
	var count uint64
	if err := ids.Walk(func(_, _ []byte) bool { count++; return true }); err != nil {
		return wire.Sum{}, err
	}
	passes, seed := count/perPass+1, maphash.MakeSeed()
	for pass := range passes {
		share, err := ids.sumWhere(math.MaxInt, func(key []byte) bool { return maphash.Bytes(seed, key)%passes == pass })
		if err != nil {
			return wire.Sum{}, err
		}
		total.Count, total.Hash = total.Count+share.Count, total.Hash+share.Hash
	}
	return total, nil
}

func (ids IDs) sumWhere(runHashes int, counts func(key []byte) bool) (wire.Sum, error) {
	s := New(ids.Secret, engine.Times{Uptime: ids.Horizon}, ids.Scratch, ids.GoOn)
	defer s.Close()
	s.settled.runHashes = runHashes
	var failure error
	err := ids.Walk(func(key, value []byte) bool {
		if counts(key) {
			failure = s.Add(key, value, 0)
		}
		return failure == nil
	})
	if err := cmp.Or(err, failure); err != nil {
		return wire.Sum{}, err
	}
	sums, err := s.Sum()
	return sums[wire.SettledIDs], err
}
