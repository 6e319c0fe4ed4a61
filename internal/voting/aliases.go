package voting

import (
	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/quorum"
)

// These are short names, for use inside this package, for what it takes from logpos, quorum and linkstat.

type (
	Term     = logpos.Term
	Index    = logpos.Index
	Mark     = logpos.Mark
	Position = logpos.Position
	Span     = logpos.Span
	Lineage  = logpos.Lineage

	Host    = quorum.Host
	HostSet = quorum.HostSet
	Regions = quorum.Regions
	Half    = quorum.Half
)

const (
	MaxHost      = quorum.MaxHost
	SlightLoss   = linkstat.SlightLoss
	DoubtfulLoss = linkstat.DoubtfulLoss
)

func Hosts(hosts ...Host) HostSet        { return quorum.Hosts(hosts...) }
func Seat(sites, witnesses HostSet) Half { return quorum.Seat(sites, witnesses) }
func PanelVotes(sites int) bool          { return quorum.PanelVotes(sites) }

func AppendPosition(b []byte, p Position) []byte     { return logpos.AppendPosition(b, p) }
func ReadPosition(r *codec.Reader) Position          { return logpos.ReadPosition(r) }
func AppendLastPosition(b []byte, p Position) []byte { return logpos.AppendLastPosition(b, p) }
func ReadLastPosition(r *codec.Reader) Position      { return logpos.ReadLastPosition(r) }
func AppendMark(b []byte, m Mark) []byte             { return logpos.AppendMark(b, m) }
func ReadMark(r *codec.Reader) Mark                  { return logpos.ReadMark(r) }
