package lognode

import (
	"context"
	"fmt"
	"strings"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

const (
	trimEvery = 250 * time.Millisecond
	// leastLimit is what a log takes however full its disk is: four of the largest segments.
	// With less, stores that keep up could not flush in time, and the log would always be full.
	leastLimit = 128 << 20
	// flushWithin is how long a store that keeps up may take to have an entry on its disk, once
	// the log waits for that. It keeps the last two seconds in memory, whatever the log's limit.
	flushWithin = 5 * time.Second
)

// diskRoom is the Room that the status shows, with what the next trim needs to bring it up to date.
type diskRoom struct {
	logapi.Room
	keptSince   voting.Time
	keptFrom    int64 // the log's size then
	diskFullFor time.Duration
}

// takesNoMore tells the voting core that the site should be voted out, or hand the lead on. A leader whose
// disk is full first waits to hear from the others: if their disks are full too, it must stay, so that reads go on.
func (r *diskRoom) takesNoMore(leading bool) bool {
	return r.Full || r.DiskFull && (!leading || r.diskFullFor > time.Second)
}

func (s *Server) runTrim(ctx context.Context) error {
	var past [flushWithin / trimEvery]logpos.Index // what the log wanted to trim at each of the last turns; stores flush only once they hear of that
	turn := 0
	return every(ctx, trimEvery, func() error {
		trimmable := s.voter.trimmable()
		if damage := s.log.Shed(trimmable); damage != nil {
			s.events.addf("damaged log", "the log goes on with what follows %v, and has lost no vote; suspect the disk: %v", s.log.Base(), damage)
		}
		s.trim(trimmable, past[turn])
		past[turn], turn = logpos.Index(s.unwanted.Load()), (turn+1)%len(past)
		if err := s.log.Err(); err != nil {
			return wal.StopError("use", err)
		}
		return nil
	})
}

// limits gives the size that the log is usually kept to, and the most that it may grow to for its own stores.
func (s *Server) limits() (usual, most int64) {
	settings := s.layout.Current().Settings
	var headroom uint64 // the stores may share its disk, and writes stop once they are short of space
	for store, report := range s.stores.Living() {
		if store.Place() == s.site {
			headroom = max(headroom, report.Headroom())
		}
	}
	most = s.log.Bytes() + s.log.Room() - 2*int64(headroom)
	if settings.LogLimitBytes != 0 {
		most = min(most, settings.LogLimitBytes)
	}
	most = max(most, 2*min(settings.LogBytes, leastLimit/2))
	return min(settings.LogBytes, most/2), most
}

// trim keeps the log to its usual size, or for as long as there is room to what the site's
// stores need. When there is none, the log is full: the voting core then has the site voted
// out, or writes refused. Only a site without a vote goes on to leave its stores behind.
//
// A store that is alive is given time to flush what follows overdue, even beyond log_limit. Otherwise a
// burst of writes, or a short pause, would have sites voted out one after another where nothing has failed.
func (s *Server) trim(trimmable, overdue logpos.Index) {
	usual, most := s.limits()
	wanted, forced := min(s.log.TrimPoint(usual), trimmable), min(s.log.TrimPoint(most), trimmable)
	s.unwanted.Store(uint64(wanted))
	needs := s.stores.Needs(s.log.Base().Index)
	living := s.stores.Living()
	_, useful := living[needs.Useful.For]
	if _, needed := living[needs.Whole.For]; (useful || needed) && s.log.Room() > 0 {
		forced = min(forced, overdue)
	}
	// A log that returns catches up by as much as the usual size, and that must not push out the entries of a gap before they are uploaded.
	withGaps := min(2*usual, (usual+most)/2)
	despiteGaps := s.log.TrimPoint(withGaps)
	var room diskRoom
	s.voter.between(func() { // so that no vote is gained between the question and the trim
		nonVoter := s.voter.node.Unseated()
		a := s.archiver.Load()
		if a != nil {
			wanted = min(wanted, max(a.Spares(nonVoter), despiteGaps))
		}
		upTo, heldBy := needs.Trim(wanted, forced, nonVoter)
		if a == nil || !a.HoldsDropped(s.log.Bytes() <= withGaps && s.log.BytesSinceReset() <= wal.MostBytesSinceReset) { // any trim takes the files of those first
			s.log.Trim(upTo)
		}
		room.KeptFor, room.Full = heldBy.For, forced > max(needs.Whole.After, s.log.Base().Index)
		room.Spare = heldBy.For != "" && needs.Whole.After >= wanted
		s.voter.noRoom.Store(room.Full && nonVoter)
	})
	s.noteRoom(room, usual, most)
}

// noteRoom publishes what a trim has found. A store that keeps up holds the log back until
// its next flush, which is no news.
func (s *Server) noteRoom(room diskRoom, usual, most int64) {
	old, now, bytes := s.room.Load(), s.clock.Monotonic(), s.log.Bytes()
	if room.DiskFull = s.log.WaitsForRoom(); room.DiskFull {
		room.diskFullFor = old.diskFullFor + trimEvery
	} else {
		room.Bytes = max(0, most-bytes)
	}
	if report, inTouch := s.stores.Last(room.KeptFor); inTouch && report.Serving && !room.Full && bytes < usual*3/2 {
		room.KeptFor = ""
	}
	room.keptSince, room.keptFrom = now, bytes
	if room.KeptFor != "" && old.KeptFor != "" && bytes >= old.keptFrom {
		room.keptSince, room.keptFrom = old.keptSince, old.keptFrom
	}
	if grown := bytes - room.keptFrom; grown > 0 {
		room.SecondsLeft = (now - room.keptSince).Seconds() * float64(room.Bytes) / float64(grown)
	}
	s.room.Store(&room)
	if room.DiskFull && !old.DiskFull {
		s.events.add("log full", "the log's disk is full, so it waits for room")
	}
	if room.Full && !old.Full {
		s.events.addf("log full", "the log has no more room, and %s needs its oldest entries", room.KeptFor)
	}
}

// whyFull is the leader's refusal while some voters' logs are full.
func (s *Server) whyFull(hosts quorum.HostSet) string {
	culprit := "its disk at " + strings.Join(placesOf(s.layout.Current(), hosts), " and ") + " has no room, or a store there"
	if room := s.room.Load(); room.Full {
		culprit = string(room.KeptFor)
	}
	return fmt.Sprintf("the log is full: %s needs its oldest entries, and a voter never gives those up; "+
		"bring back that store or another site, or make room for the log", culprit)
}
