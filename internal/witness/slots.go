package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting/protocol"
)

const (
	stateFile = "state"
	// slotBytes is a block, so that writing one slot cannot tear the other.
	slotBytes = blockio.BlockBytes
	slotCount = 2
)

// Needs reports whether a witness's vote rests on a path within its folder.
func Needs(name string) bool { return name == stateFile }

var errForeignState = errors.New("the file `" + stateFile + "` is another witness's; put back this one's own, or remove it to start as a replacement disk")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// slots keeps the state in one file of two checksummed slots, written in turn.
// A save is one write and one fdatasync of a block that already exists, and a
// crash in the middle leaves the save before it. At the last site every write
// of every client waits for this, which is why it is not a rename.
//
// A newer slot that is damaged or unreadable looks like a tear, and gives the state before.
// That is a host on an old disk, which the voting rules withstand.
type slots struct {
	files      vfs.FS
	path       string
	file       vfs.File
	stamp      uint32  // see process.Config.Stamp
	unstamped  bool    // a slot was found without one, as release 1.1.0 writes them
	unreadable []int64 // the offsets of the slots that the disk could not read
	generation uint64  // of the newer slot. It may wrap, so compare by difference.
}

// openSlots returns the newest readable state, if there is one.
func openSlots(fs vfs.FS, dir string, stamp uint32) (s *slots, state protocol.WitnessState, found bool, err error) {
	path := fs.PathJoin(dir, stateFile)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, state, false, err
	}
	s = &slots{files: fs, path: path, file: file, stamp: stamp}
	if state, found, err = s.load(); err == nil {
		err = datadir.SyncDirOn(fs, dir)
	}
	if err != nil {
		return nil, state, false, errors.Join(err, file.Close())
	}
	return s, state, found, nil
}

// load fills each slot that holds no state with zeros. That gives a new file its blocks, and has
// the drive replace a bad sector. It never writes a slot that holds one, since a power cut could ruin it.
func (s *slots) load() (newest protocol.WitnessState, found bool, err error) {
	if err := blockio.SyncBeforeReading(s.file); err != nil {
		return newest, false, err
	}
	content := make([]byte, slotCount*slotBytes)
	if s.unreadable, err = blockio.ReadAt(s.file, content, 0); err != nil && !errors.Is(err, io.EOF) {
		return newest, false, err
	}
	var vacant []int64
	for n := range slotCount {
		slot := content[n*slotBytes:][:slotBytes]
		if binary.LittleEndian.Uint32(slot) != crc32.Checksum(slot[crc32.Size:], castagnoli) {
			vacant = append(vacant, int64(n*slotBytes))
			continue
		}
		generation, state, stamp, ok := decodeSlot(slot)
		if !ok { // it is what was written, so it is neither a tear nor an empty disk
			return newest, false, fmt.Errorf("the witness's state is whole, but of an %w; run the release that wrote it", format.ErrUnsupported)
		}
		if stamp != 0 && stamp != s.stamp {
			return newest, false, errForeignState
		}
		s.unstamped = s.unstamped || stamp == 0
		if int(generation%slotCount) == n && (!found || int64(generation-s.generation) > 0) {
			s.generation, newest, found = generation, state, true
		}
	}
	for _, offset := range vacant {
		if err := s.write(make([]byte, slotBytes), offset); err != nil {
			return newest, false, err
		}
	}
	return newest, found, nil
}

func (s *slots) save(state protocol.WitnessState) error {
	s.generation++
	return s.write(encodeSlot(s.generation, state, s.stamp), int64(s.generation%slotCount*slotBytes))
}

func (s *slots) write(b []byte, offset int64) error {
	_, err := s.file.WriteAt(b, offset)
	if err == nil {
		err = s.file.SyncData()
	}
	if err == nil {
		err = datadir.Confirm(s.files, s.path)
	}
	if err != nil {
		return fmt.Errorf("saving the witness's state: %w", err)
	}
	return nil
}

func (s *slots) close() error { return s.file.Close() }

// A slot is a checksum of all the rest, the generation, the state, its released position, the stamp and zeros.
// The position and the stamp stand where earlier releases do not look, so that they need not wait for a format.
func encodeSlot(generation uint64, state protocol.WitnessState, stamp uint32) []byte {
	slot, released := make([]byte, slotBytes), state.Bulletin.Released
	state.Bulletin.Released = logpos.Position{}
	b := codec.AppendBytes(codec.AppendUint(nil, generation), state.Append(nil))
	copy(slot[crc32.Size:], codec.AppendUint(logpos.AppendPosition(b, released), stamp))
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[crc32.Size:], castagnoli))
	return slot
}

func decodeSlot(slot []byte) (generation uint64, state protocol.WitnessState, stamp uint32, ok bool) {
	r := codec.NewReader(slot[crc32.Size:])
	generation = r.Uint()
	state, err := protocol.DecodeWitnessState(r.Bytes())
	if released := logpos.ReadPosition(r); released != (logpos.Position{}) {
		state.Bulletin.Released = released
	}
	stamp = uint32(r.Uint())
	return generation, state, stamp, err == nil && r.Err() == nil
}
