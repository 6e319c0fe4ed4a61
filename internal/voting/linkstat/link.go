// Package linkstat keeps the statistics by which a site judges its links and its disk:
// silences, round trips, lost probes, resent packets and repeated outages.
//
// It reads no clock. Each time that it is given is on one clock of the caller's, which leaves out the caller's own pauses.
// Nothing here is needed for safety: a wrong figure can cost an election or a vote, but never an answer.
package linkstat

import "time"

// Link is what a site has measured of its link to one host. Only answers count
// as hearing, so a cut in one direction looks the same as a cut in both.
type Link struct {
	heard     time.Duration
	everHeard bool
	roundTrip windowMin
	queueing  time.Duration
	loss      loss
	lossHeard loss // as of the last answer
	resends   resends
	flaps     flaps
	steadyAt  time.Duration // from when another outage is forgiven
	answers   int           // timely ones, since the last probe

	spoke time.Duration // when the last message came, answer or not
	gaps  WorstDelay    // between messages
}

// New returns a link whose silence counts from the given time.
func New(silentFrom time.Duration) Link { return Link{heard: silentFrom, spoke: silentFrom} }

// NoteMessage records a message of any kind. A gap of up to idle before it says nothing of the link.
func (l *Link) NoteMessage(now, idle time.Duration) {
	if gap := now - l.spoke; gap > idle {
		l.gaps.Add(gap, now)
	}
	l.spoke = now
}

// NoteAnswer records an answer to a probe or a heartbeat.
func (l *Link) NoteAnswer(now time.Duration) {
	if l.Silence(now) > outage || !l.everHeard {
		// An outage shows for itself, and is not held against a link once it is over. But over TCP a
		// link that loses much is one outage after another, with moments in between that look sound.
		if !l.everHeard || l.heard >= l.steadyAt {
			l.loss = l.lossHeard
		}
		if l.everHeard {
			l.steadyAt = now + outage
		}
	}
	l.flaps.noteAnswer(l.heard, now)
	l.heard, l.everHeard, l.lossHeard = now, true, l.loss
}

// NoteRoundTrip records how long an answer took.
func (l *Link) NoteRoundTrip(trip, now time.Duration) {
	l.roundTrip.add(trip, now)
	l.queueing += (trip - l.roundTrip.value() - l.queueing) / queueingSamples
	l.resends.add(trip-l.roundTrip.value(), now)
}

// NoteProbe records that a probe is sent. It counts as lost unless NoteProbeAnswered follows.
func (l *Link) NoteProbe() {
	l.loss.add(1 - l.answers)
	l.answers = 0
}

// NoteProbeAnswered records a timely answer to a probe.
func (l *Link) NoteProbeAnswered() { l.answers++ }

// Timely reports whether an answer that took so long counts. Over TCP, a lost packet shows only as a delay.
func (l *Link) Timely(trip time.Duration) bool { return trip <= l.roundTrip.value()+lateAnswer }

// NoteCut records time in which the host was silent, although another site could reach it.
func (l *Link) NoteCut(d time.Duration) { l.flaps.cut += d }

// TakeStall reports a stall once, when it is old enough for the caller to know whether either end
// had paused. A pause that ended at or after excusedFrom explains it. Otherwise the caller should call BlameStall.
func (l *Link) TakeStall(now time.Duration) (excusedFrom time.Duration, due bool) {
	ended := l.resends.stall
	if ended == 0 || now < ended+stallNews {
		return 0, false
	}
	l.resends.stall = 0
	return ended - stallNews, true
}

// BlameStall holds a stall against the link, as if it had resent as often as can be remembered.
func (l *Link) BlameStall() {
	l.resends.count, l.resends.blamedTil = mostResends, l.resends.at+stallMemory
}

// Blamed reports that a stall is still held against the link.
func (l *Link) Blamed() bool { return l.resends.at < l.resends.blamedTil }

// EverHeard reports whether any answer has come.
func (l *Link) EverHeard() bool { return l.everHeard }

// Silence is the time since the last answer.
func (l *Link) Silence(now time.Duration) time.Duration { return now - l.heard }

// SinceMessage is the time since the last message of any kind.
func (l *Link) SinceMessage(now time.Duration) time.Duration { return now - l.spoke }

// LongestGap is the longest recent time between two messages.
func (l *Link) LongestGap(now time.Duration) time.Duration { return l.gaps.Value(now) }

// RoundTrip is the least of the last few seconds.
func (l *Link) RoundTrip() time.Duration { return l.roundTrip.value() }

// Queueing is how far round trips lie above the least one, smoothed.
func (l *Link) Queueing() time.Duration { return l.queueing }

// LossPercent is the recent peak of the share of probes that got no timely answer.
func (l *Link) LossPercent() uint8 { return uint8(100 * l.loss.peak) }

// WasLossy reports that more than one probe had lately been lost or late, as of the last answer.
func (l *Link) WasLossy() bool { return l.lossHeard.peak > 1.5/lossSamples }

// KeepsResending reports that several recent answers came as late as a resent packet would.
func (l *Link) KeepsResending() bool { return l.resends.count >= manyResends }

// Prompt reports that no recent answer came so late.
func (l *Link) Prompt() bool { return l.resends.count == 0 }

// Flapping reports that the link has failed twice, and has not lasted long enough since then to be trusted.
func (l *Link) Flapping(now time.Duration) bool { return now < l.flaps.doubtUntil }
