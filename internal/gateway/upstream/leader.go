package upstream

import (
	"fmt"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

const (
	// HelloEvery is a fifth of Silence, so that a few lost or late greetings do not cost a gateway its leader.
	HelloEvery = 100 * time.Millisecond
	// Silence is how long a log's last status is believed. A cut sends no reset,
	// so this is the only way to learn of one.
	Silence = 500 * time.Millisecond
)

// Leader is the log that a gateway talks to; the zero value is nobody. A deposed
// leader can acknowledge nothing, so among those that lack nothing the choice affects only speed.
type Leader struct {
	Log     cluster.Process
	Term    logpos.Term
	refusal string
	opening bool // see wire.Standing
}

func (l Leader) Known() bool { return l.Log != "" }

func (l Leader) takesWrites() bool { return l.Known() && (l.refusal == "" || l.opening) }

func (l Leader) Unconfirmed() string {
	return fmt.Sprintf("no quorum of the voters has confirmed to this gateway that %s still leads", l.Log.Place())
}

// logStatuses keeps what each log said last.
type logStatuses []logStatus

type logStatus struct {
	wire.Standing
	log   cluster.Process
	host  quorum.Host
	until time.Duration // when it is no longer believed
	// proven means that it leads or is about to, and has shown in this term that it holds all that was answered.
	proven  bool
	doubted time.Duration           // since when it has kept saying that it leads, if it is not proven
	shown   logpos.Position         // the last Holds that was enough; a later status may have been overtaken
	fell    [MostFallen]logpos.Term // the last terms in which it went silent while it led
}

// of gives the statuses of these sites' logs, with whatever was heard of them.
func (all logStatuses) of(sites []cluster.Site) logStatuses {
	next := make(logStatuses, len(sites))
	for i, site := range sites {
		log := cluster.LogAt(site.Name)
		next[i].log, next[i].host = log, site.Host
		if old := slices.IndexFunc(all, func(s logStatus) bool { return s.log == log }); old >= 0 {
			next[i] = all[old]
		}
	}
	return next
}

func (all logStatuses) hear(from cluster.Process, said wire.Standing, answered logpos.Position, now time.Duration) {
	for i := range all {
		if s := &all[i]; s.log == from {
			if s.Leading && now >= s.until && s.fell[0] != s.Term {
				copy(s.fell[1:], s.fell[:])
				s.fell[0] = s.Term
			}
			unbroken := s.proven && s.Term == said.Term && now < s.until              // no log restarts and wins within that time
			if said.Holds.Term == answered.Term && said.Holds.Mark != answered.Mark { // that term has had two leaders
				unbroken = false
			}
			if shows(said.Holds, answered) {
				s.shown = said.Holds
			} else if !unbroken {
				s.shown = logpos.Position{}
			}
			wasDoubted := s.Leading && !s.proven && now < s.until
			s.proven = (said.Leading || said.Opening) && (shows(s.shown, answered) || unbroken && answered.Term == said.Term)
			if !wasDoubted {
				s.doubted = now
			}
			s.Standing, s.until = said, now+Silence
		}
	}
}

// fallen counts the leaders of these terms that went silent while they led, and those that have neither done so yet nor stepped down.
func (all logStatuses) fallen(terms []logpos.Term, now time.Duration) (fallen, inDoubt int) {
	for _, s := range all {
		for _, term := range terms {
			switch leads := s.Leading && s.Term == term; {
			case leads && now >= s.until || slices.Contains(s.fell[:], term):
				fallen++
			case leads:
				inDoubt++
			}
		}
	}
	return fallen, inDoubt
}

// leader is the log that leads the highest term, or is about to, among those heard lately.
func (all logStatuses) leader(now time.Duration) Leader {
	var best Leader
	for _, s := range all {
		if now < s.until && s.proven && (!best.Known() || s.Term > best.Term || s.Term == best.Term && s.Leading) {
			best = Leader{s.log, s.Term, s.Refusal, s.Opening}
		}
	}
	return best
}

// bottleneck is what a log has last said of its links.
func (all logStatuses) bottleneck(log cluster.Process) string {
	if i := slices.IndexFunc(all, func(s logStatus) bool { return s.log == log }); i >= 0 {
		return all[i].Bottleneck
	}
	return ""
}

// heardSince reports whether a log has sent a status after a time.
func (all logStatuses) heardSince(log cluster.Process, t time.Duration) bool {
	return slices.ContainsFunc(all, func(s logStatus) bool { return s.log == log && s.until-Silence > t })
}

// unheard is the sites whose logs have been silent for too long to be believed.
func (all logStatuses) unheard(now time.Duration) (sites quorum.HostSet) {
	for _, s := range all {
		if now >= s.until {
			sites |= quorum.Hosts(s.host)
		}
	}
	return sites
}

// proofTakes allows for a status that was held up, or sent before the log had heard what this gateway has answered. Neither is a sign of an old disk.
const proofTakes = time.Second

// whyLeaderless words the lack of a leader with what the logs say themselves.
func (all logStatuses) whyLeaderless(now time.Duration) string {
	var silent []string
	var informed logStatus
	for _, s := range all {
		switch {
		case now >= s.until:
			silent = append(silent, s.log.Place())
		case s.Leading && !s.proven && s.until-Silence-s.doubted < proofTakes:
			return fmt.Sprintf("no safe leader; %s leads, and has yet to tell this gateway how far its log goes", s.log.Place())
		case s.Leading && !s.proven:
			return fmt.Sprintf("no safe leader; %s leads, but %s", s.log.Place(), whyBehind)
		case s.Refusal != "" && (informed.log == "" || s.Term > informed.Term):
			informed = s
		}
	}
	reason := "no safe leader"
	if informed.log != "" {
		reason += fmt.Sprintf("; %s says: %s", informed.log.Place(), informed.Refusal)
	}
	if len(silent) > 0 {
		reason += "; this gateway cannot hear " + strings.Join(silent, ", ")
	}
	return reason
}
