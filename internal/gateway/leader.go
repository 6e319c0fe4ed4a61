package gateway

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	helloEvery = 100 * time.Millisecond
	// silence is how long a log's last word is believed. A cut sends no reset,
	// so this is the only way to learn of one.
	silence = 500 * time.Millisecond
)

// leader is the log that a gateway talks to; the zero value is nobody. A deposed
// leader can acknowledge nothing, so among those that lack nothing the choice affects only speed.
type leader struct {
	log     cluster.Process
	term    voting.Term
	refusal string
	opening bool // see wire.Standing
}

func (l leader) known() bool { return l.log != "" }

func (l leader) takesWrites() bool { return l.known() && (l.refusal == "" || l.opening) }

func (l leader) unconfirmed() string {
	return fmt.Sprintf("no quorum of the voters has confirmed to this gateway that %s still leads", l.log.Place())
}

// standings keeps what each log said last.
type standings []standing

type standing struct {
	wire.Standing
	log   cluster.Process
	host  voting.Host
	until time.Duration // when it is no longer believed
	// proven means that it leads or is about to, and has shown in this term that it holds all that was answered.
	proven bool
	shown  voting.Position         // the last Holds that was enough; a later word may have been overtaken
	fell   [mostFallen]voting.Term // the last terms in which it went silent while it led

	unsounded bool   // it runs release 1.0.0, and has yet to pass a sounding
	soundFrom uint64 // the first of those that was sent since it last fell silent or changed its term
}

func (all standings) find(log cluster.Process) *standing {
	if i := slices.IndexFunc(all, func(s standing) bool { return s.log == log }); i >= 0 {
		return &all[i]
	}
	return nil
}

// of gives the standings of these sites' logs, with whatever was heard of them.
func (all standings) of(sites []cluster.Site) standings {
	next := make(standings, len(sites))
	for i, site := range sites {
		log := cluster.LogAt(site.Name)
		next[i].log, next[i].host = log, site.Host
		if old := slices.IndexFunc(all, func(s standing) bool { return s.log == log }); old >= 0 {
			next[i] = all[old]
		}
	}
	return next
}

func (all standings) hear(from cluster.Process, said wire.Standing, answered voting.Position, now time.Duration) {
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
				s.shown = voting.Position{}
			}
			s.proven = (said.Leading || said.Opening) && (shows(s.shown, answered) || unbroken && answered.Term == said.Term)
			s.Standing, s.until = said, now+silence
		}
	}
}

// fallen counts the leaders of these terms that went silent while they led, and those that have neither done so yet nor stepped down.
func (all standings) fallen(terms []voting.Term, now time.Duration) (fallen, inDoubt int) {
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
func (all standings) leader(now time.Duration) leader {
	var best leader
	for _, s := range all {
		if now < s.until && s.proven && !s.unsounded && (!best.known() || s.Term > best.term || s.Term == best.term && s.Leading) {
			best = leader{s.log, s.Term, s.Refusal, s.Opening}
		}
	}
	return best
}

// bottleneck is what a log has last said of its links.
func (all standings) bottleneck(log cluster.Process) string {
	if i := slices.IndexFunc(all, func(s standing) bool { return s.log == log }); i >= 0 {
		return all[i].Bottleneck
	}
	return ""
}

// unheard is the sites whose logs have been silent for too long to be believed.
func (all standings) unheard(now time.Duration) (sites voting.HostSet) {
	for _, s := range all {
		if now >= s.until {
			sites |= voting.Hosts(s.host)
		}
	}
	return sites
}

// whyLeaderless words the lack of a leader with what the logs say themselves.
func (all standings) whyLeaderless(now time.Duration) string {
	var silent []string
	var informed standing
	for _, s := range all {
		switch {
		case now >= s.until:
			silent = append(silent, s.log.Place())
		case s.Leading && !s.proven:
			return fmt.Sprintf("no safe leader; %s leads, but %s", s.log.Place(), whyBehind)
		case s.Leading && s.unsounded && s.Refusal == "":
			return fmt.Sprintf("no safe leader; %s leads on release 1.0.0, and has not shown that it has the %s; "+
				"if that lasts, it may be on an old disk: install the new release there, which can tell", s.log.Place(), Unproven)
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
