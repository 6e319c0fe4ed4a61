package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

const (
	// resurveyEvery is how often all segments since the newest snapshot are listed again, in case one has been lost.
	resurveyEvery = 10 * time.Minute
	// surveyTimeout allows for a listing of a million segments.
	surveyTimeout = 5 * time.Minute
)

// A survey is what an archiver has seen of the repository. It is kept current by listing only the newest names.
type survey struct {
	repository *backuprepo.Repository

	snapshot backuprepo.Snapshot // the newest that the log can be applied to
	about    backuprepo.About    // of the snapshot aboutID, which refresh keeps the same
	aboutID  string
	reach    backuprepo.Position // how far the archive leads from there without a gap
	head     backuprepo.Segment  // the one that ends last
}

// refresh brings the survey up to date.
func (a *Archiver) refresh(ctx context.Context) error {
	if err := a.refreshNames(ctx); err != nil || a.survey.aboutID == a.survey.snapshot.ID {
		return err
	}
	about, err := a.survey.repository.About(ctx, a.survey.snapshot) // a manifest can be large, so this has no timeout either
	if err == nil {
		a.survey.about, a.survey.aboutID = about, a.survey.snapshot.ID
	}
	return err
}

func (a *Archiver) refreshNames(ctx context.Context) error {
	if newer := a.resurveyed.Swap(nil); newer != nil {
		a.survey = newer
	}
	if a.survey != nil && a.survey.repository != nil {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if consistent, err := a.survey.update(ctx); err != nil || consistent {
			return err
		}
	}
	var err error
	a.survey, err = a.newSurvey(ctx)
	return err
}

// resurvey runs beside the turns, because the archive must not stand still during a long listing.
func (a *Archiver) resurvey(ctx context.Context) {
	for clock.Sleep(ctx, resurveyEvery) {
		if s, err := a.newSurvey(ctx); err == nil {
			a.resurveyed.Store(s)
		} else if !errors.Is(err, objstore.ErrUnavailable) {
			a.resurveyed.Store(new(survey)) // the next turn tries for itself, and reports the error
		}
	}
}

// newSurvey opens the repository, and lists all that follows its newest snapshot.
func (a *Archiver) newSurvey(ctx context.Context) (*survey, error) {
	opening, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	c := a.Layout.Current()
	repository, err := backuprepo.Attach(opening, a.Bucket, c, *c.Backup)
	if errors.Is(err, backuprepo.ErrNoRepository) {
		return nil, fmt.Errorf("%w. If it is on a share, mount that. If the location is new, the first `holdout backup` makes the repository", err)
	} else if err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	s := &survey{repository: repository}
	if _, err := s.findSnapshot(ctx); err != nil {
		return nil, err
	}
	if s.snapshot.ID != "" {
		err = s.listSegments(ctx, s.snapshot.Position)
	}
	if err == nil && s.head.Site == "" { // the archive may end before the snapshot, and this log may be able to go on from there
		released, _ := a.Released()
		err = s.listSegments(ctx, backuprepo.Position{Era: released.Term.Era(), Index: a.Log.Base().Index})
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// update lists what is new. It reports false if the newest snapshot or segment that it knew of has vanished, or a gap is being filled.
func (s *survey) update(ctx context.Context) (consistent bool, err error) {
	next := *s
	if consistent, err = next.findSnapshot(ctx); err != nil || !consistent {
		return false, err
	}
	from := s.head.Last
	if next.snapshot != s.snapshot && next.snapshot.Compare(from) < 0 {
		from = next.snapshot.Position
	}
	next.head = backuprepo.Segment{}
	if err := next.listSegments(ctx, from); err != nil || next.head.Last.Compare(s.head.Last) < 0 {
		return false, err
	}
	if filling, err := next.gapIsBeingFilled(ctx); err != nil || filling {
		return false, err
	}
	*s = next
	return true, nil
}

func (s *survey) gapIsBeingFilled(ctx context.Context) (filling bool, err error) {
	if s.snapshot.ID == "" || s.reach.Compare(s.head.Last) >= 0 {
		return false, nil
	}
	err = s.repository.Segments(ctx, backuprepo.Position{Era: s.reach.Era, Index: s.reach.Index + 1}, func(first backuprepo.Segment) bool {
		filling = first.Extends(s.reach)
		return false
	})
	return filling, err
}

// findSnapshot moves on to the newest snapshot, and reports whether the one before is still there.
func (s *survey) findSnapshot(ctx context.Context) (consistent bool, err error) {
	snapshots, err := s.repository.SnapshotsFrom(ctx, s.snapshot.Position)
	consistent = s.snapshot.ID == "" || slices.Contains(snapshots, s.snapshot)
	for _, snapshot := range snapshots {
		if !snapshot.Leaderless && snapshot.Compare(s.snapshot.Position) > 0 {
			s.snapshot, s.reach = snapshot, snapshot.Position
		}
	}
	return consistent, err
}

func (s *survey) listSegments(ctx context.Context, from backuprepo.Position) error {
	return s.repository.Segments(ctx, from, func(segment backuprepo.Segment) bool {
		s.add(segment)
		return true
	})
}

// add takes a segment that ends no earlier than any before it.
func (s *survey) add(segment backuprepo.Segment) {
	if s.head = segment; s.snapshot.ID != "" && segment.Extends(s.reach) {
		s.reach = segment.Last
	}
}

func (s *survey) describe(status *logapi.Backup) {
	if s.snapshot.ID != "" {
		status.Snapshot, status.Restorable = s.snapshot.Time(), s.reach.Time()
	}
	if s.head.Site != "" {
		status.Archived, status.Gap = s.head.Last.Time(), s.head.Last.Compare(s.reach) > 0
	}
}

// keysDiffer reports whether the newest snapshot is known to have other recipients than this log.
func (s *survey) keysDiffer() bool {
	return s.about != backuprepo.About{} && s.about.Keys != s.repository.Keys()
}
