package engine

// malformedRecord is the panic of a decoder that was given what is no record.
type malformedRecord string

func (m malformedRecord) Error() string { return string(m) }

// Sound reports whether a record can be decoded. Check each that comes from another
// process: commands panic on any other, so one store's bug would stop all who ask it.
func Sound(key, record []byte) (sound bool) {
	if record == nil || len(key) == 0 {
		return record == nil
	}
	defer func() {
		if p := recover(); p != nil {
			if _, malformed := p.(malformedRecord); !malformed {
				panic(p)
			}
		}
	}()
	switch key[0] {
	case NamespaceKey:
		decodeItem(key, record)
	case NamespaceAccount:
		decodeAccount(key, record)
	case NamespaceID:
		decodeDecision(key, record)
	case NamespaceStream:
		decodeStream(key, record)
	case NamespaceReplies:
		decodeReplies(key, record)
	case NamespaceLayout:
		return len(record) >= layoutVersionBytes
	}
	return true
}

// AllSound is Sound for as many records as keys.
func AllSound(keys, records [][]byte) bool {
	if len(keys) != len(records) {
		return false
	}
	for i, key := range keys {
		if !Sound(key, records[i]) {
			return false
		}
	}
	return true
}
