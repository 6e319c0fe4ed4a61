package ids

// Scanner is a snapshot that can be read from end to end. That reads each block once, whereas
// partitions share blocks, so a walk through one after another would read each dozens of times.
type Scanner interface {
	Scan(first uint64, blocks int, visit func(key []byte, hash uint64, until int64)) (next uint64, more bool, err error)
}

// Scan visits the key of each record in so many blocks from first on, with its hash and the time at which it lapses.
// While the archive stays open, a scan may go on from next in a later snapshot, as a walk may.
func (s *Snapshot) Scan(first uint64, blocks int, visit func(key []byte, hash uint64, until int64)) (next uint64, more bool, err error) {
	var numbers []uint64
	for _, g := range s.generations {
		for number := max(first, g.first); number < g.end && len(numbers) < blocks; number++ {
			numbers = append(numbers, number)
		}
	}
	s.announceBlocks(numbers)
	buffer := make([]byte, blockBytes)
	for _, number := range numbers {
		err := s.readBlock(number, buffer, func(key, value []byte) bool {
			if hash := s.archive.Secret.Hash(key); !s.isVoid(hash, number) {
				visit(key, hash, s.archive.Until(value))
			}
			return true
		})
		if err != nil {
			return 0, false, err
		}
		next = number + 1
	}
	return next, len(numbers) == blocks, nil
}
