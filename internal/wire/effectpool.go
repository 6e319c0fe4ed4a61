package wire

import (
	"math/bits"
	"sync"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
)

// The decoded effects of an Apply take more memory than its frame, and are full of pointers. They would be half of
// a store's garbage, so their memory is used again. Pool number n has slices with room for 1<<n effects.
var effectPools [16]sync.Pool

// leastPooledEffects is how many effects it takes for a pool to be cheaper than an allocation.
const leastPooledEffects = 8

func readPooledEffects(r *codec.Reader) []engine.Effect {
	ahead := *r
	n := ahead.Count()
	class := bits.Len(uint(n - 1))
	if n < leastPooledEffects || class >= len(effectPools) {
		return logentry.ReadEffects(r)
	}
	*r = ahead
	var effects []engine.Effect
	if pooled, _ := effectPools[class].Get().(*[]engine.Effect); pooled != nil {
		effects = (*pooled)[:n]
	} else {
		effects = make([]engine.Effect, n, 1<<class)
	}
	for i := range effects {
		logentry.ReadEffect(r, &effects[i])
	}
	return effects
}

// Release gives back the lists of effects of an Apply that was decoded. Their keys and values stay valid.
func (m *Apply) Release() {
	for i := range m.Entries {
		effects := m.Entries[i].Effects
		m.Entries[i].Effects = nil
		if class := bits.Len(uint(cap(effects))) - 1; len(effects) >= leastPooledEffects && class < len(effectPools) {
			clear(effects)
			effectPools[class].Put(&effects)
		}
	}
}
