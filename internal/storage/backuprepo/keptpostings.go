package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"holdout/internal/engine"
	"holdout/internal/format"
)

// Postings can outlive their snapshot. Prune then leaves a small list in the manifest's place, and the layers stay where they are.
// A list leaves out the layers that two later snapshots have, since each of those leaves a list in its turn, or is too old.
// One would do. With two, the loss of any one manifest or list costs only the postings that no other snapshot had.
//
// Invariant: the setting and the lists are written before any manifest is deleted. Like a manifest, each has a receipt that shows its loss.

const (
	postingsDir         = "postings/"
	postingsSettingName = postingsDir + "keep.json"

	laterHolders = 2
)

// postingsSetting is what the last prune with --keep-postings said.
type postingsSetting struct {
	Keep time.Duration `json:"keep"`
}

// listName has the snapshot's uptime, in seconds and rounded up, so that a prune knows the age of a list that it cannot read.
func listName(m *Manifest) string {
	return fmt.Sprintf("%s%012d-%s.json", postingsDir, time.Duration(m.At.Uptime)/time.Second+1, m.ID)
}

var listNames = regexp.MustCompile(`^(?:` + receiptsDir + `)?(` + postingsDir + `(\d{12})-` + idPattern + `\.json)$`)

func uptimeOfList(name string) engine.Uptime {
	return engine.Uptime(time.Duration(number(listNames.FindStringSubmatch(name)[2])) * time.Second)
}

func (r *Repository) has(ctx context.Context, name string) (bool, error) {
	_, err := r.get(ctx, name)
	if errors.Is(err, errMissing) {
		return false, nil
	}
	return err == nil, err
}

// PostingsKeptFor gives the value of --keep-postings that the repository remembers, and whether it has ever had one.
func (r *Repository) PostingsKeptFor(ctx context.Context) (keep time.Duration, isSet bool, err error) {
	var s postingsSetting
	if _, err = r.getDocument(ctx, postingsSettingName, &s); errors.Is(err, errMissing) {
		if wasSet, failure := r.has(ctx, receiptsDir+postingsSettingName); !wasSet {
			return 0, false, failure
		}
	}
	return s.Keep, true, err
}

// namesOfLists has, oldest first, those that are there and those of which only the receipt is.
func (r *Repository) namesOfLists(ctx context.Context) ([]string, error) {
	if _, isSet, err := r.PostingsKeptFor(ctx); !isSet {
		return nil, err
	}
	names := map[string]bool{}
	for _, dir := range []string{postingsDir, receiptsDir + postingsDir} {
		objects, err := r.list(ctx, dir)
		if err != nil {
			return nil, err
		}
		for _, o := range objects {
			if m := listNames.FindStringSubmatch(o.Name); m != nil {
				names[m[1]] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// readList gives nil if a prune has deleted the list.
func (r *Repository) readList(ctx context.Context, name string) (*postingList, error) {
	list := &postingList{outlives: true}
	_, err := r.getDocument(ctx, name, list)
	if errors.Is(err, errMissing) {
		if lost, failure := r.has(ctx, receiptsDir+name); !lost {
			return nil, failure
		}
	}
	if isDamage(err) {
		err = fmt.Errorf("%w. Put it back, or delete it and %s to give up the postings that only it lists", err, receiptsDir+name)
	}
	return list, err
}

// keptPostings is what one prune does about the postings of the snapshots that go.
type keptPostings struct {
	keep    time.Duration
	changed bool                    // the repository remembers another value
	fresh   map[string]*postingList // to be written, by name
	expired []string
}

var errNeedsFifth = errors.New("ERR that needs a snapshot of format 9: upgrade every process, run `holdout finish-upgrade`, and then `holdout backup`")

// choosePostings decides which lists to write and to delete.
func (r *Repository) choosePostings(ctx context.Context, c Catalog, k retention, asked *time.Duration) (p keptPostings, err error) {
	var isSet bool
	p.keep, isSet, err = r.PostingsKeptFor(ctx)
	switch {
	case asked != nil && k.newestFormat < format.Fifth: // only that keeps release 1.3.0 from pruning here, and it knows no lists
		return p, fmt.Errorf("--keep-postings: %w", errNeedsFifth)
	case asked != nil && (err == nil || isDamage(err)):
		hasReceipt, _ := r.has(ctx, receiptsDir+postingsSettingName) // if in doubt, both are written again
		p.keep, p.changed = *asked, err != nil || !hasReceipt || p.keep != *asked
	case isDamage(err):
		return p, fmt.Errorf("nothing is pruned: %w. Give --keep-postings again", err)
	case err != nil || !isSet:
		return p, err
	}
	tooOld := func(uptime engine.Uptime) bool { return p.keep == 0 || time.Duration(k.newestUptime-uptime) >= p.keep }
	if p.expired, err = r.namesOfLists(ctx); err != nil {
		return p, err
	}
	if p.expired = slices.DeleteFunc(p.expired, func(name string) bool { return !tooOld(uptimeOfList(name)) }); p.keep == 0 {
		return p, nil
	}
	going := slices.DeleteFunc(slices.Clone(c.Snapshots), k.keeps)
	staying := slices.DeleteFunc(vouched(c.Snapshots), func(s Snapshot) bool { return !k.keeps(s) })
	if len(going) == 0 {
		return p, nil
	}
	newestFirst := append(going, staying[:min(len(staying), laterHolders)]...)
	slices.Reverse(newestFirst)
	holders := map[string]int{}
	p.fresh = map[string]*postingList{}
	err = inOrder(ctx, newestFirst, transfersAtOnce, r.manifest, func(s Snapshot, m *Manifest) error {
		if !k.keeps(s) && tooOld(m.At.Uptime) {
			return nil
		}
		list := m.postingList()
		list.Layers = slices.DeleteFunc(list.Layers, func(l placedLayer) bool {
			holders[l.ID]++
			return holders[l.ID] > laterHolders
		})
		if !k.keeps(s) && (len(list.Layers) > 0 || m.At.Postings > m.At.PostingBase) { // even without layers, it shows how far two histories agree
			list.Terms = list.Terms.Recent(m.Index)
			p.fresh[listName(m)] = list
		}
		return nil
	})
	if isDamage(err) {
		err = fmt.Errorf("nothing is pruned, because a snapshot whose postings may have to be kept cannot be read: %w. "+
			"Unless another prune is running, put it back, or delete it and its receipt to give up the postings that only it lists", err)
	}
	return p, err
}

// savePostings writes the setting and the new lists, each with its receipt.
func (r *Repository) savePostings(ctx context.Context, p keptPostings) error {
	put := func(ctx context.Context, name string, content any) error {
		if _, err := r.putDocument(ctx, name, content); err != nil {
			return err
		}
		return r.putReceiptOf(ctx, name, receiptsDir+name)
	}
	if p.changed {
		if err := put(ctx, postingsSettingName, postingsSetting{p.keep}); err != nil {
			return err
		}
	}
	return inOrder(ctx, slices.Sorted(maps.Keys(p.fresh)), requestsAtOnce, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, put(ctx, name, p.fresh[name])
	}, func(string, struct{}) error { return nil })
}

// spareLists takes out of the garbage all that the lists refer to, except for the lists that have been read already.
func (r *Repository) spareLists(ctx context.Context, garbage inventory, read map[string]bool) error {
	names, err := r.namesOfLists(ctx)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return read[name] })
	return inOrder(ctx, names, requestsAtOnce, r.readList, func(name string, list *postingList) error {
		if read[name] = true; list != nil {
			list.spare(garbage)
		}
		return nil
	})
}

func (l *postingList) spare(garbage inventory) {
	for _, layer := range l.Layers {
		layer.part().objects(layer.Partition, func(name string) { delete(garbage, name) })
	}
}
