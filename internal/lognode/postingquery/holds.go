package postingquery

import (
	"bytes"
	"errors"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/wire"
)

// openHolds answers HOLDS. A hold lies in the partition of its id, so every store gives its first page, and those are merged.
// Most accounts hold nothing, which their own store can tell alone.
func (s *search) openHolds() (page *wire.PostingPage, keys, records [][]byte, err error) {
	record, _, err := s.askIndex(0, true)
	page = &wire.PostingPage{Numbers: []uint64{uint64(schema.AccountDigest(record))}}
	if record == nil || err != nil {
		page.Status = wire.PageNoAccount
		return page, nil, nil, err
	}
	if account, _ := schema.AccountOf(s.query.Account, record); account.Held == 0 {
		return page, nil, nil, nil
	}
	var steps []*wire.PostingStep
	for _, share := range s.stores.Divide(cluster.AllPartitions()) {
		steps = append(steps, &wire.PostingStep{Kind: wire.StepHolds, Partitions: share, Account: s.query.Account, After: s.query.After, Limit: s.query.Limit})
	}
	answers, err := s.ask(steps...)
	if err != nil {
		return nil, nil, nil, err
	}
	if slices.ContainsFunc(answers, func(a *wire.Fetched) bool { return len(a.Keys) != len(a.Values) }) {
		return nil, nil, nil, errors.New("a store has sent a malformed page of holds")
	}
	// A store that has cut its page short has given wire.MaxPageBytes, so the merge ends before it would pass that store's last hold.
	for taken, size := make([]int, len(answers)), 0; len(keys) < s.query.Limit && !page.More; page.More = size >= wire.MaxPageBytes {
		least := -1
		for i, a := range answers {
			if taken[i] < len(a.Keys) && (least < 0 || bytes.Compare(a.Keys[taken[i]], answers[least].Keys[taken[least]]) < 0) {
				least = i
			}
		}
		if least < 0 {
			break
		}
		key, record := answers[least].Keys[taken[least]], answers[least].Values[taken[least]]
		keys, records, size = append(keys, key), append(records, record), size+len(key)+len(record)
		taken[least]++
	}
	return page, keys, records, nil
}
