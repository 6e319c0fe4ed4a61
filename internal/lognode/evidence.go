package lognode

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"path/filepath"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/folder"
	"holdout/internal/format"
	"holdout/internal/voting"
)

// Stores and gateways have seen released entries, and so can tell that a log has gone back. The voting
// core takes their word: see voting.Node.HearCommitted.

// hearReleased passes on a position that a store has applied or a gateway has answered from.
// Invariant: that comes before anything else is made of the message.
func (s *Server) hearReleased(from cluster.Process, at voting.Position) {
	if _, agreed := s.agreed.Load(from); agreed || at.Index == 0 {
		return
	}
	s.voter.step(func(now voting.Time) {
		if s.voter.node.HearCommitted(now, string(from), at) {
			s.agreed.Store(from, true)
		}
	})
}

// holdsFor is wire.Standing.Holds.
func (s *Server) holdsFor(gateway cluster.Process) (at voting.Position) {
	term, known := s.answered.Load(gateway)
	if !known || s.layout.Current().Format < format.Second {
		return voting.Position{}
	}
	s.voter.between(func() { at = s.voter.node.LastOf(term.(voting.Term)) })
	return at
}

// outgrown reports a store that the log has been trimmed past, and that has applied another entry than the log had there.
// It must not be told to start over: see feed.contradicts.
func (s *Server) outgrown(applied voting.Position) (so bool) {
	if applied.Index != 0 && applied.Index < s.log.Base().Index {
		s.voter.between(func() { so = s.voter.node.Contradicts(applied) })
	}
	return so
}

// termsFile keeps voting.Node.TermStarts, since format.Second. To lose it costs only that second line against old disks.
const termsFile = "terms.json"

type termStarts struct {
	Disk   voting.ID // a log that is begun anew has none of them
	Starts []voting.Position
	Sum    uint32 // a damaged start would be evidence against the true history
}

func (t termStarts) sum() uint32 {
	t.Sum = 0
	text, _ := json.Marshal(t)
	return crc32.ChecksumIEEE(text)
}

func (s *Server) termsPath() string { return filepath.Join(s.folder.Path(), termsFile) }

func (s *Server) recallTerms(disk voting.ID) {
	if text, err := folder.ReadFileOn(s.folder.Files(), s.termsPath()); err == nil {
		s.voter.node.RecallTermStarts(startsIn(text, disk))
	}
}

func startsIn(text []byte, disk voting.ID) []voting.Position {
	var kept termStarts
	if json.Unmarshal(text, &kept) != nil || kept.Disk != disk || kept.Sum != kept.sum() {
		return nil
	}
	return kept.Starts
}

// saveTerms tries again after a failure, as on a full disk.
func (s *Server) saveTerms(ctx context.Context) error {
	var saved []voting.Position
	return every(ctx, trimEvery, func() error {
		state, _ := s.log.State()
		now := termStarts{Disk: state.Self}
		s.voter.between(func() { now.Starts = s.voter.node.TermStarts() })
		if slices.Equal(now.Starts, saved) || s.layout.Current().Format < format.Second {
			return nil
		}
		now.Sum = now.sum()
		if text, err := json.Marshal(now); err == nil && folder.WriteFileOn(s.folder.Files(), s.termsPath(), text) == nil {
			saved = now.Starts
		}
		return nil
	})
}
