package admission

import "testing"

func TestOneShardMayTakeTheWholeVolumeAndTheOthersKeepTheirShare(t *testing.T) {
	var pool VolumePool
	shards := []Volume{pool.Join(), pool.Join(), pool.Join(), pool.Join()}
	for i, want := range []int{UnprovenBytes, UnprovenBytes / 4, UnprovenBytes / 4, UnprovenBytes / 4} {
		var taken int
		for ; !shards[i].Full() && taken <= want; taken += 1024 {
			shards[i].Add(1024)
		}
		if taken != want {
			t.Errorf("shard %d has taken %d bytes, want %d", i, taken, want)
		}
	}
}
