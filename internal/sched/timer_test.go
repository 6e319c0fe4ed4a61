package sched

import (
	"math/rand/v2"
	"testing"
	"time"
)

// manualSchedule is a schedule whose clock and kernel's timer belong to the test.
type manualSchedule struct {
	schedule
	time, ringsAt time.Duration
	rings         int
}

func newManualSchedule() *manualSchedule {
	m := new(manualSchedule)
	m.now = func() time.Duration { return m.time }
	m.arm = func(in time.Duration) {
		if m.ringsAt = 0; in != 0 {
			m.ringsAt = m.time + in
		}
	}
	return m
}

func (m *manualSchedule) advance(d time.Duration) {
	until := m.time + d
	for m.ringsAt != 0 && m.ringsAt <= until {
		m.time, m.ringsAt = m.ringsAt, 0
		m.rings++
		m.fire()
	}
	m.time = until
}

func TestATimerHasFiredExactlyWhenItsLastResetIsDue(t *testing.T) {
	m, dice := newManualSchedule(), rand.New(rand.NewPCG(1, 2))
	var timers [8]*Timer
	var due [len(timers)]time.Duration
	for i := range timers {
		timers[i] = m.newTimer()
	}
	for step := range 20_000 {
		switch i, d := dice.IntN(len(timers)), time.Duration(1+dice.IntN(50)); dice.IntN(4) {
		case 0:
			timers[i].Stop()
			due[i] = 0
		case 1:
			m.advance(d / 4)
		default:
			timers[i].Reset(d)
			due[i] = m.time + d
		}
		for i, timer := range timers {
			if fired := len(timer.C) > 0; fired != (due[i] != 0 && due[i] <= m.time) {
				t.Fatalf("step %d, at %v: a timer that is due at %v has fired: %v", step, m.time, due[i], fired)
			}
		}
	}
}

func TestTickersShareTheirWakeUps(t *testing.T) {
	m := newManualSchedule()
	var tickers []Ticker
	for _, period := range []time.Duration{20, 40, 100} {
		m.advance(3)
		tickers = append(tickers, m.newTicker(period))
	}
	var ticks [3]int
	for m.time < 1000 {
		m.advance(1)
		for i, ticker := range tickers {
			if len(ticker.C) > 0 {
				<-ticker.C
				ticks[i]++
			}
		}
	}
	if ticks != [3]int{50, 25, 10} || m.rings != 50 {
		t.Errorf("%v ticks took %d wake-ups", ticks, m.rings)
	}
	for _, ticker := range tickers {
		ticker.Stop()
	}
	if m.ringsAt != 0 {
		t.Error("the kernel's timer still runs")
	}
}

func TestATimersFunctionMayResetIt(t *testing.T) {
	m, calls := newManualSchedule(), 0
	timer := &Timer{schedule: &m.schedule}
	timer.call = func() {
		calls++
		timer.Reset(10)
	}
	timer.Reset(10)
	if m.advance(35); calls != 3 {
		t.Errorf("it was called %d times", calls)
	}
}

func TestTheGapIsNothingForALoneMessageAndIsBounded(t *testing.T) {
	if lone, second, busy := Gap(1, 10*time.Microsecond), Gap(2, 0), Gap(1000, time.Second); lone != 0 || second == 0 || busy != LongestGap {
		t.Errorf("the gaps are %v, %v and %v", lone, second, busy)
	}
}
