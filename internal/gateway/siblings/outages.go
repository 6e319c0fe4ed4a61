package siblings

import "time"

// recovery is how long a gateway must take writes again before the clients that have left it are sent back.
const recovery = 10 * time.Second

// always is longer than any outage, and can be added to.
const always = time.Duration(1 << 62)

// Outages is a gateway's memory of when it took no writes. Each move closes a client's connections,
// so a brief outage moves nobody, and a gateway whose link comes and goes does not get its clients back in between.
type Outages struct {
	everWritable         bool
	writable, unwritable time.Duration // when it was last seen so
	steady               time.Duration // when it last had a whole second of writes behind it, or zero
	recovered            time.Duration // when the last long outage is forgiven
}

// Note must be called many times a second. The wait for the first leader is no outage.
func (o *Outages) Note(writable bool, now time.Duration) {
	if writable {
		o.everWritable, o.writable = true, now
		if now-o.unwritable >= settled {
			o.steady = now
		}
		return
	}
	if o.unwritable = now; o.everWritable && now-o.writable >= settled {
		o.recovered = now + recovery
	}
}

// Health fills in what a gateway says of its writes.
func (o *Outages) Health(writable bool, now time.Duration) Health {
	o.Note(writable, now)
	outFor := now - o.steady
	if o.steady == 0 {
		outFor = always
	}
	var backFor time.Duration
	if o.recovered != 0 {
		backFor = now - (o.recovered - recovery)
	}
	return Health{
		Writable: writable, WritableFor: now - o.unwritable, BackFor: backFor, OutFor: outFor,
		Faltering: !writable && o.everWritable && now-o.writable < settled, Recovering: now < o.recovered,
	}
}

// NeverWritable is what a gateway says of its writes if it cannot tell whether it takes any.
func NeverWritable() Health { return Health{OutFor: always} }

// Worst combines what the parts of one gateway say of their writes.
func Worst(parts []Health) Health {
	worst := parts[0]
	for _, h := range parts[1:] {
		tolerable := (worst.Writable || worst.Faltering) && (h.Writable || h.Faltering)
		worst.Writable, worst.WritableFor = worst.Writable && h.Writable, min(worst.WritableFor, h.WritableFor)
		worst.OutFor, worst.BackFor = max(worst.OutFor, h.OutFor), min(worst.BackFor, h.BackFor)
		worst.Faltering, worst.Recovering = tolerable && !worst.Writable, worst.Recovering || h.Recovering
	}
	return worst
}
