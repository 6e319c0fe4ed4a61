package oracle

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

const (
	// startNotice is for every share to hear of the start before it comes.
	startNotice = 2 * time.Second
	// meetingLifeSeconds is how long a trial's name stays taken.
	meetingLifeSeconds = 24 * 60 * 60
)

// Share is one machine's part in a trial whose load comes from several. It has
// accounts of its own, so it checks every answer without a word from the others.
type Share struct {
	Trial  string `json:"trial"`  // the same for all shares, and not used before
	Number int    `json:"number"` // from 1
	Of     int    `json:"of"`
}

// partOf gives the share its part of the whole load.
func (s Share) partOf(o load.Options) load.Options {
	o.Prefix = fmt.Sprintf("%s%d:", o.Prefix, s.Number)
	o.Accounts, o.Merchants = (o.Accounts+s.Number-1)/s.Of, max((o.Merchants+s.Number-1)/s.Of, 1)
	o.WriteRate, o.ReadRate = o.WriteRate/float64(s.Of), o.ReadRate/float64(s.Of)
	return o
}

// BeginShare is Begin for one share of the load that the options describe. The
// load starts once all shares have opened their accounts, and keeps to the
// options' warm-up and duration. Of their hooks, only Progress is called.
func BeginShare(ctx context.Context, options load.Options, share Share) (*Trial, error) {
	if share.Trial == "" || share.Number < 1 || share.Number > share.Of {
		return nil, fmt.Errorf("a share needs its trial's name, and a number from 1 to that of the shares; it has %+v", share)
	}
	t := newTrial(share.partOf(options))
	t.share = share
	t.options.Hooks.Start = func() (start time.Time, err error) {
		t.agreedStart, err = t.meet(ctx)
		return t.agreedStart, err
	}
	return t.begin(ctx)
}

// meet agrees on a start with the other shares. They meet in the cluster itself,
// which is the one thing that all of them can reach.
func (t *Trial) meet(ctx context.Context) (time.Time, error) {
	key := func(what any) string { return fmt.Sprintf("trial:%s:%v", t.share.Trial, what) }
	if holder, err := t.agreeOn(key(t.share.Number), t.prefix); err != nil {
		return time.Time{}, err
	} else if holder != t.prefix {
		return time.Time{}, fmt.Errorf("share %d of trial %q has run already; give each trial a new name, and each share its own number", t.share.Number, t.share.Trial)
	}
	everyone := command{"MGET"}
	for n := range t.share.Of {
		everyone = append(everyone, key(n+1))
	}
	if err := t.awaitAll(ctx, everyone); err != nil {
		return time.Time{}, err
	}
	start, err := t.agreeOn(key("start"), time.Now().Add(startNotice).UnixNano())
	if err != nil {
		return time.Time{}, err
	}
	nanoseconds, err := strconv.ParseInt(start, 10, 64)
	return time.Unix(0, nanoseconds), err
}

// agreeOn proposes a key's value, and returns the first that was proposed.
func (t *Trial) agreeOn(key string, value any) (string, error) {
	replies, err := t.persist(0, command{"SET", key, value, "NX", "EX", meetingLifeSeconds}, command{"GET", key})
	if err != nil {
		return "", fmt.Errorf("meeting the other shares: %w", err)
	}
	return shown(replies[1]), nil
}

func (t *Trial) awaitAll(ctx context.Context, everyone command) error {
	for began := time.Now(); ; {
		replies, err := t.persist(0, everyone)
		if err != nil {
			return fmt.Errorf("meeting the other shares: %w", err)
		}
		ready, _ := replies[0].([]any)
		missing := slices.Index(ready, nil)
		if missing < 0 {
			return nil
		}
		if time.Since(began) > t.options.Patience || !clock.Sleep(ctx, retryPause) {
			return fmt.Errorf("share %d of trial %q had not opened its accounts after %.0f s", missing+1, t.share.Trial, time.Since(began).Seconds())
		}
	}
}

// Recording is all that a share saw, in a form that can be stored as JSON.
type Recording struct {
	Share    Share     `json:"share"`
	Began    time.Time `json:"began"`
	Verdicts []Verdict `json:"verdicts"`
	Load     load.Part `json:"load"`
	Entries  []string  `json:"entries"`
	// Ticks are those of each entry point's writes, and of its reads.
	Ticks [][2][]tick `json:"ticks"`
}

// Record is Finish for a share. The verdicts are on what it could see by itself.
func (t *Trial) Record() Recording {
	findings := t.Finish()
	r := Recording{Share: t.share, Began: t.agreedStart, Verdicts: findings.Verdicts, Load: findings.Load.Part(), Entries: t.timeline.entries}
	r.Ticks = make([][2][]tick, len(r.Entries))
	for entry := range r.Ticks {
		for kind := range r.Ticks[entry] {
			for _, k := range t.timeline.lanes[entry][kind].ticks {
				r.Ticks[entry][kind] = append(r.Ticks[entry][kind], *k)
			}
		}
	}
	return r
}

// Merge puts together the recordings of all the shares of a trial. What one of
// them found or left in doubt stands for the whole. The trial that it returns has
// ended: say what the cluster had to do, with MustServe and the like, and then Rule.
func Merge(recordings []Recording) (*Trial, error) {
	if err := complete(recordings); err != nil {
		return nil, err
	}
	t := &Trial{timeline: new(Timeline)}
	var parts []load.Part
	for _, r := range recordings {
		parts = append(parts, r.Load)
		for _, v := range r.Verdicts {
			t.docket.adopt(v, fmt.Sprintf("share %d: ", r.Share.Number))
		}
		for n, entry := range r.Entries {
			t.timeline.add(entry, r.Ticks[n])
		}
	}
	var err error
	t.report, err = load.Merge(parts)
	return t, err
}

// complete refuses anything but each share of one trial once. The share that is
// left out might be the one that saw a write lost.
func complete(recordings []Recording) error {
	if len(recordings) == 0 {
		return errors.New("there is no recording")
	}
	first, seen := recordings[0], map[int]bool{}
	for _, r := range recordings {
		switch s := r.Share; {
		case s.Trial != first.Share.Trial || s.Of != first.Share.Of || !r.Began.Equal(first.Began):
			return fmt.Errorf("the recordings are of different trials: %+v, begun at %v, and %+v, begun at %v", first.Share, first.Began, s, r.Began)
		case seen[s.Number]:
			return fmt.Errorf("share %d is given twice", s.Number)
		case s.Number < 1 || s.Number > s.Of || len(r.Ticks) != len(r.Entries) || !onEachPromise(r.Verdicts):
			return fmt.Errorf("the recording of share %d is not whole", s.Number)
		}
		seen[r.Share.Number] = true
	}
	if len(seen) < first.Share.Of {
		return fmt.Errorf("trial %q has %d shares, but only %d are given; a verdict needs them all", first.Share.Trial, first.Share.Of, len(seen))
	}
	return nil
}

func onEachPromise(verdicts []Verdict) bool {
	return slices.EqualFunc(verdicts, []Promise{Durable, Linearizable, OneLeader, NeverGuess, Resumes},
		func(v Verdict, p Promise) bool { return v.Promise == p })
}
