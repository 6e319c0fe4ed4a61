package backuprepo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/objstore"
)

// maxProblems is how many of them an error of Verify spells out.
const maxProblems = 50

// Verification is what Verify has found.
type Verification struct {
	Catalog
	Newest *Manifest
	// Tally counts the records of the newest snapshot. A settled id may be counted twice. It is zero if they were not read.
	Tally    schema.Tally
	Postings *Postings
}

// verifier gathers the problems of a repository.
type verifier struct {
	*Repository
	Verification
	positions map[string]logpos.Position // of each snapshot whose manifest is sound
	older     []piece                    // that the newest snapshot does not use
	problems  []error
}

// Verify checks that every object of every snapshot and of the kept postings is there, and that no segment has been lost. If it is to
// read, it also opens each of them as a restore would, and adds up the newest snapshot. Its error names each bad object.
func (r *Repository) Verify(ctx context.Context, read bool) (Verification, error) {
	ends, damage, err := r.recordedEnds(ctx)
	if err != nil {
		return Verification{}, err
	}
	catalog, err := r.listCatalog(ctx)
	if err != nil {
		return Verification{}, err
	} else if len(catalog.Snapshots) == 0 {
		return Verification{}, fmt.Errorf("%s has no snapshot, so nothing can be restored from it; `holdout backup` takes one", r)
	}
	v := &verifier{Repository: r, Verification: Verification{Catalog: catalog}, positions: map[string]logpos.Position{}}
	v.problems = slices.Concat(r.lostSegments(catalog), r.lostEnds(catalog, ends), inNameOrder(damage))
	lost, err := r.lostSnapshots(ctx, catalog.Snapshots)
	if err != nil {
		return Verification{}, err
	}
	for _, s := range lost {
		v.problems = append(v.problems, r.blame(s.name(), errMissing))
	}
	for _, s := range catalog.Segments {
		if s.cold {
			v.problems = append(v.problems, r.blame(s.name(), errCold))
		}
	}
	sizes, err := r.inventory(ctx)
	if err == nil {
		err = v.checkManifests(ctx, sizes, read)
	}
	if err == nil {
		err = v.checkEndIsRecorded(ctx)
	}
	if err == nil && read && v.Newest != nil {
		err = v.readAll(ctx)
	}
	if err == nil && v.Newest != nil && v.Newest.At.Format >= format.Fifth {
		err = v.checkKeptPostings(ctx, sizes, read)
	}
	if extra := len(v.problems) - maxProblems; extra > 0 {
		v.problems = append(v.problems[:maxProblems], fmt.Errorf("and %d more problems", extra))
	}
	return v.Verification, errors.Join(append(v.problems, err)...)
}

// note keeps an error that concerns one object, once. It returns one that ends the verification.
func (v *verifier) note(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, objstore.ErrUnavailable) || errors.Is(err, ErrNeedsIdentity):
		return err
	case err != nil && !slices.ContainsFunc(v.problems[:min(len(v.problems), maxProblems)], func(p error) bool { return p.Error() == err.Error() }):
		v.problems = append(v.problems, err)
	}
	return nil
}

func (v *verifier) checkManifests(ctx context.Context, sizes inventory, read bool) error {
	seen := map[string]bool{}
	for _, s := range slices.Backward(v.Verification.Snapshots) {
		m, err := v.manifest(ctx, s)
		if err == nil && read {
			err = v.unsealTally(m)
		}
		if fatal := v.note(ctx, err); fatal != nil {
			return fatal
		} else if err != nil {
			continue
		}
		v.doubts[s.ID] = m.doubt()
		for p, part := range m.Parts {
			if err := v.note(ctx, v.checkPresent(sizes, cluster.Partition(p), part)); err != nil {
				return err
			}
		}
		next, relation, err := v.junctionIn(ctx, v.Verification.Catalog, s, positionOf(m.At))
		if relation == logpos.Diverged {
			err = v.blame(next.name(), errOtherHistory)
		}
		if err := v.note(ctx, err); err != nil {
			return err
		}
		for _, p := range m.pieces(cluster.AllPartitions()) {
			if !seen[p.name] && v.Newest != nil {
				v.older = append(v.older, p)
			}
			seen[p.name] = true
		}
		if v.positions[s.ID] = positionOf(m.At); v.Newest == nil {
			v.Newest = m
		}
	}
	return nil
}

// checkEndIsRecorded looks for the record of the site that wrote the last segment, if a snapshot shows that the format had records by then.
func (v *verifier) checkEndIsRecorded(ctx context.Context) error {
	segments := v.Verification.Segments
	if len(segments) == 0 || v.Newest == nil || v.Newest.At.Format < format.Fourth || segments[len(segments)-1].Last.Compare(v.Newest.Position) < 0 {
		return nil
	}
	last := segments[len(segments)-1]
	_, err := v.readEnd(ctx, endNameOf(last.Last.Era, last.Site))
	return v.note(ctx, err)
}

func (v *verifier) readAll(ctx context.Context) error {
	chains, newest := v.chains(), v.Newest.pieces(cluster.AllPartitions())
	total := len(newest) + len(v.older)
	for _, c := range chains {
		total += len(c.links)
	}
	step := v.counter(total)
	var changing schema.Tally
	done := 0
	err := v.readPieces(ctx, newest, v.Newest.At.Times, func() { done++; step() }, func(key, value []byte) error {
		if originOf(key, value).lapses == 0 {
			changing.Count(key, value)
		} else {
			v.Tally.Count(key, value)
		}
		return nil
	})
	if v.Tally.Add(&changing); err == nil && !sameTally(&changing, &v.Newest.Tally) {
		v.problems = append(v.problems, v.blame(v.Newest.name(), errors.New("the records do not add up to what it says")))
	}
	// The adding stops at the first bad piece, which is read again here with all that follow it.
	err = inOrder(ctx, append(newest[done:], v.older...), transfersAtOnce, func(ctx context.Context, p piece) (problem, _ error) {
		_, problem = v.getPiece(ctx, p)
		return problem, nil
	}, func(_ piece, problem error) error {
		step()
		return v.note(ctx, problem)
	})
	for i := 0; err == nil && i < len(chains); i++ {
		err = v.readChain(ctx, chains[i], step)
	}
	return err
}

// readChain decodes every entry of a chain, and checks that each segment goes on from the very position before it.
func (v *verifier) readChain(ctx context.Context, c chain, step func()) error {
	type outcome struct {
		stretch
		problem error
	}
	reached, known := v.positions[c.snapshot.ID]
	return inOrder(ctx, c.links, transfersAtOnce, func(ctx context.Context, l link) (outcome, error) {
		s, problem := v.readLink(ctx, l, cluster.PartitionSet{}, engine.Times{})
		return outcome{s, problem}, nil
	}, func(l link, o outcome) error {
		if step(); o.problem == nil && known && !continues(o.from, reached) {
			o.problem = v.blame(l.name(), errOtherHistory)
		}
		reached, known = o.through, o.problem == nil
		return v.note(ctx, o.problem)
	})
}

func sameTally(a, b *schema.Tally) bool {
	x, _ := json.Marshal(a) // it holds only numbers
	y, _ := json.Marshal(b)
	return string(x) == string(y)
}
