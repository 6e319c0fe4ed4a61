package transfer

import (
	"context"
	"maps"
	"slices"
	"time"

	"holdout/internal/codec"
	"holdout/internal/format"
)

// A standing is what decides whether a site has the turn: see turns.go.
type standing struct {
	work     uint64
	supplied bool
	failing  bool
	slow     bool
}

func (s standing) lacksSupply() bool { return !s.supplied }
func (s standing) keepsData() bool   { return !s.failing }
func (s standing) keepsUp() bool     { return !s.slow }

// standings has those of the sites that are asking one source, by name.
type standings map[string]standing

type toldStandings struct {
	standings
	at time.Duration
}

// add takes in what another source knows of the same sites. A site is as far from whole as its worst store.
func (all standings) add(theirs standings) {
	for site, own := range all {
		if s, ok := theirs[site]; ok {
			all[site] = standing{own.work + s.work, own.supplied && s.supplied, own.failing || s.failing, own.slow || s.slow}
		}
	}
}

// keeping applies some tests in turn, and passes over any that would leave no site.
func (all standings) keeping(tests ...func(standing) bool) standings {
	for _, wanted := range tests {
		rest := maps.Clone(all)
		if maps.DeleteFunc(rest, func(_ string, s standing) bool { return !wanted(s) }); len(rest) > 0 {
			all = rest
		}
	}
	return all
}

func (all standings) append(b []byte) []byte {
	for _, site := range slices.Sorted(maps.Keys(all)) {
		s := all[site]
		b = codec.AppendUint(codec.AppendBytes(b, site), s.work)
		b = codec.AppendBool(codec.AppendBool(codec.AppendBool(b, s.supplied), s.failing), s.slow)
	}
	return b
}

func readStandings(r *codec.Reader) standings {
	all := standings{}
	for r.Len() > 0 && r.Err() == nil {
		site := r.Text()
		all[site] = standing{r.Uint(), r.Bool(), r.Bool(), r.Bool()}
	}
	return all
}

// consultNeighbours asks the site's other stores for their standings, each at most once in CopyRetry, and waits for none.
// So one that is down or slow holds up no copy. Release 1.3.0 cannot be asked, and its sources each choose alone.
func (s *Sender) consultNeighbours(ctx context.Context) {
	layout := s.layout.Current()
	if layout.Format < format.Fifth || !s.turns.isContested() {
		return
	}
	for _, neighbour := range layout.Stores(s.self.Place()) {
		if neighbour == s.self {
			continue
		}
		if _, asked := s.consulting.LoadOrStore(neighbour, nil); asked {
			continue
		}
		go func() {
			defer time.AfterFunc(s.Tuning.CopyRetry, func() { s.consulting.Delete(neighbour) })
			if a := s.routes.peers.ask(ctx, neighbour, request{wantsStandings: true}); a.Refusal == nil {
				s.turns.hear(s.Clock.Monotonic(), neighbour, a.standings)
			}
		}()
	}
}
