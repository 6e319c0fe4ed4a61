package links

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Cut silences a link both ways.
func (n *Network) Cut(a, b string) error {
	return n.changeLink(a, b, func(c *conditions) { c.cut = true })
}

// CutOneWay silences what from sends to to. Open connections go on carrying the
// other direction, but no new one can be made, since a dial needs both.
func (n *Network) CutOneWay(from, to string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkLink(from, to); err != nil {
		return err
	}
	n.wires[route{from, to}].change(func(c *conditions) { c.cut = true })
	return nil
}

// Isolate cuts all of a place's links.
func (n *Network) Isolate(place string) error {
	return n.changePlace(place, true, func(c *conditions) { c.cut = true })
}

// Flap cuts a link for a period, starting now, restores it for a period, and so on.
func (n *Network) Flap(a, b string, period time.Duration) error {
	if period <= 0 {
		return fmt.Errorf("a flap's period must be above zero, not %v", period)
	}
	start := time.Now()
	return n.changeLink(a, b, func(c *conditions) { c.cut, c.flapStart, c.flapPeriod = false, start, period })
}

// Throttle caps a link at so many megabits a second each way.
func (n *Network) Throttle(a, b string, mbit float64) error {
	if !(mbit > 0) || math.IsInf(mbit, 0) {
		return fmt.Errorf("a throttle must be above zero, not %v Mbit/s; cut the link to stop it", mbit)
	}
	return n.changeLink(a, b, func(c *conditions) { c.bytesPerSecond = mbit * 1e6 / 8 })
}

// Delay sets a link's round trip.
func (n *Network) Delay(a, b string, roundTrip time.Duration) error {
	if roundTrip < 0 {
		return fmt.Errorf("a round trip cannot be %v", roundTrip)
	}
	return n.changeLink(a, b, func(c *conditions) { c.delay = roundTrip / 2 })
}

// HealLink undoes the faults of one link.
func (n *Network) HealLink(a, b string) error { return n.changeLink(a, b, (*conditions).heal) }

// HealPlace undoes the faults of all of a place's links.
func (n *Network) HealPlace(place string) error {
	return n.changePlace(place, false, (*conditions).heal)
}

// HealAll undoes every fault.
func (n *Network) HealAll() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.isolated)
	for _, w := range n.wires {
		w.change((*conditions).heal)
	}
}

func (n *Network) changeLink(a, b string, edit func(*conditions)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkLink(a, b); err != nil {
		return err
	}
	n.wires[route{a, b}].change(edit)
	n.wires[route{b, a}].change(edit)
	return nil
}

func (n *Network) changePlace(place string, isolated bool, edit func(*conditions)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkPlace(place); err != nil {
		return err
	}
	n.isolated[place] = isolated
	for r, w := range n.wires {
		if r.from == place || r.to == place {
			w.change(edit)
		}
	}
	return nil
}

func (n *Network) checkLink(a, b string) error {
	for _, place := range []string{a, b} {
		if err := n.checkPlace(place); err != nil {
			return err
		}
	}
	if a == b {
		return fmt.Errorf("a link joins two different places, not %s and itself", a)
	}
	return nil
}

func (n *Network) checkPlace(place string) error {
	if !slices.Contains(n.places, place) {
		return fmt.Errorf("there is no place %q; the places are %s", place, strings.Join(n.places, " "))
	}
	return nil
}
