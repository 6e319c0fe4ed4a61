package engine

import "encoding/binary"

// LayoutKey is the key of the one record that holds the cluster's layout. As a
// record it survives trimming, and travels with every copy. No command can name it.
func LayoutKey() []byte { return []byte{NamespaceLayout} }

const layoutVersionBytes = 8

// SwapLayout records a layout, unless one of that version or a later one is
// recorded already. It returns the layout that is recorded afterwards, if any.
// Version 0 thus only reads. LayoutKey must have been fetched.
func (x *Executor) SwapLayout(version uint64, layout []byte) []byte {
	key := LayoutKey()
	if record := x.read(key); record != nil && binary.BigEndian.Uint64(record) >= version {
		return record[layoutVersionBytes:]
	}
	if version == 0 {
		return nil
	}
	x.write(key, binary.BigEndian.AppendUint64(nil, version), layout, 0)
	return layout
}
