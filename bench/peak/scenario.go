package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
)

const (
	sites  = 5
	warmup = 5 * time.Second
)

// scenario is the schedule of faults, and what was sampled while it ran.
type scenario struct {
	calm, lossGap, alone, returnGap, returnLimit, afterwards time.Duration

	empty bool // whether the lost sites' stores return without their data

	cluster *cluster
	began   time.Time
	roles   atomic.Pointer[roles] // the latest that named a leader
	samples []sample              // one for the end of each second
}

type sample struct {
	phase string
	roles roles
	usage usage // in that second
}

func (s *scenario) longest() time.Duration {
	return s.calm + sites*(s.lossGap+s.returnGap) + s.alone + s.returnLimit + s.afterwards
}

// play kills the leader's site four times, brings all four back, and kills the leader's site again.
func (s *scenario) play(ctx context.Context) error {
	s.roles.Store(new(roles))
	go s.followRoles(ctx)
	meter := newMeter(s.cluster.dir)
	// pass lets a phase run for its length, or until done.
	pass := func(phase string, length time.Duration, done func() bool) {
		for ; length > 0 && !done() && ctx.Err() == nil; length -= time.Second {
			clock.Sleep(ctx, time.Until(s.began.Add(time.Duration(len(s.samples)+1)*time.Second)))
			s.samples = append(s.samples, sample{phase, *s.roles.Load(), meter.sinceLast()})
		}
	}
	never := func() bool { return false }
	allVote := func() bool { return len(s.roles.Load().Voters) == sites }

	pass("warmup", warmup, never)
	pass("calm", s.calm, never)
	var lost []string
	for _, length := range []time.Duration{s.lossGap, s.lossGap, s.lossGap, s.alone} {
		leader := s.roles.Load().Leader
		if slices.Contains(lost, leader) {
			return fmt.Errorf("no site has led since %s was killed", leader)
		}
		if err := cmp.Or(ctx.Err(), s.cluster.fault("kill", leader)); err != nil {
			return err
		}
		if s.empty {
			if err := s.cluster.emptyStores(leader); err != nil {
				return err
			}
		}
		lost = append(lost, leader)
		pass(fmt.Sprintf("%d-left", sites-len(lost)), length, never)
	}
	for _, site := range lost {
		if err := s.cluster.fault("start", site); err != nil {
			return err
		}
		pass("return", s.returnGap, allVote)
	}
	pass("return", s.returnLimit, allVote)
	failure := s.cluster.checkCopies(lost)
	if !allVote() {
		failure = errors.Join(failure, fmt.Errorf("only %v voted after %v", s.roles.Load().Voters, s.returnLimit))
	}
	pass("back", s.lossGap, never)
	if now := s.roles.Load(); len(now.Voters) > 1 {
		failure = errors.Join(failure, s.cluster.fault("kill", now.Leader))
		pass("loss", s.afterwards, never)
	}
	return cmp.Or(ctx.Err(), failure)
}

// followRoles runs beside the schedule, which a slow answer must not delay.
func (s *scenario) followRoles(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
		if now, err := s.cluster.roles(); err == nil && now.Leader != "" {
			s.roles.Store(&now)
		}
	}
}
