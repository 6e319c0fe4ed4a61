package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/holdaudit"
	"holdout/internal/storage/backupfile"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// A wholeCopy is the stores of one site that have every partition between them, with no log
// to lead up to them. They may stand at different positions, and a recovery needs one.
type wholeCopy struct {
	site          string
	stores        []cluster.Process // all that may have a share
	shares        map[cluster.Process]storeapi.Share
	ahead, behind backupfile.Moment // the furthest of the stores, and the least far
	furthest      backupfile.Moment // that any of them has a part of, if only in its redo log
	common        backupfile.Moment // the last that they can all reach, if there is any
	end           backupfile.Moment // that they all come to
	ledUpTo       bool              // its own log has all that they have applied, though not all of their redo logs
	excesses      map[string]int64  // by account, of what is held over the open holds
}

// pieced reports whether there is a copy to go on from, and it was never the state at any position.
func (c *wholeCopy) pieced() bool { return c != nil && (len(c.excesses) > 0 || c.leavesGap()) }

// leavesGap reports whether postings are given up, because the stores are joined where they stand.
func (c *wholeCopy) leavesGap() bool { return c.end.Gaps != c.ahead.Gaps }

func positionOf(m backupfile.Moment) logpos.Position {
	return logpos.Position{Term: m.Term, Index: m.Index, Mark: m.Mark}
}

func tallyOf(m backupfile.Moment) protocol.Tally {
	return protocol.Tally{Writes: m.Writes, Time: uint64(m.Time), Skew: int64(m.Skew)}
}

// wholeCopies lists the sites that have one, furthest first. It leaves out those whose own log can use it, and has all of it.
func (s *survivors) wholeCopies() (all []*wholeCopy) {
	for _, site := range s.layout.Sites {
		stores := slices.DeleteFunc(s.layout.Stores(site.Name), func(p cluster.Process) bool {
			remains, ok := s.stores[p]
			return !ok || s.layout.Era.Number > remains.At.Term.Era() && !s.layout.Era.Keeps(positionOf(remains.At))
		})
		slices.SortStableFunc(stores, func(a, b cluster.Process) int { return cmp.Compare(s.stores[b].At.Index, s.stores[a].At.Index) })
		c, lacking := &wholeCopy{site: site.Name, stores: stores, shares: map[cluster.Process]storeapi.Share{}}, cluster.AllPartitions()
		for _, p := range stores {
			remains := s.stores[p]
			if share := remains.Partitions.Intersect(lacking); share.Len() > 0 {
				c.shares[p], lacking = storeapi.Share{At: remains.At.Index, Partitions: share}, lacking.Without(share)
				c.ahead, c.behind = cmp.Or(c.ahead, remains.At), remains.At
			}
		}
		c.furthest = c.ahead
		c.common, _ = storeapi.Common(s.reaches(c))
		for _, p := range stores {
			for _, reach := range s.stores[p].Past {
				if reach.Through.Index > c.furthest.Index {
					c.furthest = reach.Through
				}
			}
		}
		own, up := s.logs[cluster.LogAt(site.Name)]
		c.ledUpTo = up && own.Era.Keeps(positionOf(c.ahead)) && wire.Reaches(c.behind.Index, own.Base)
		if lacking.Len() == 0 && !(c.ledUpTo && own.Era.Keeps(positionOf(c.furthest))) {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b *wholeCopy) int {
		return byPosition(trace{at: positionOf(b.behind)}, trace{at: positionOf(a.behind)})
	})
	return all
}

// outdoes reports whether a store may have writes that a recovery from a log would give up.
func (s *survivors) outdoes(at backupfile.Moment, founder cluster.Process) bool {
	log, ok := s.logs[founder]
	return !ok || at.Term.Era() >= log.Era.End.Term.Era() && lacks(log.Era, log.Bulletin.Tally, trace{at: positionOf(at), Bulletin: protocol.Bulletin{Tally: tallyOf(at)}})
}

// settle finds the one position that a copy can stand for, and gives up as little as it can.
// Stores are joined only on proof of one history: by a lineage, or by all coming to the same entry, which each checks when it is aligned.
func (r *Recovery) settle(ctx context.Context, c *wholeCopy) error {
	if _, up := r.statuses[cluster.LogAt(c.site)]; !up {
		return fmt.Errorf("start %s, on an empty folder if its disk is lost, and run this again", cluster.LogAt(c.site))
	}
	if !r.mayBeOneHistory(c) {
		return errTwoHistories
	}
	common, shares := storeapi.Common(r.reaches(c))
	canGoBack := shares != nil && common.Index > 1 // the state after a log's first entry is empty
	level, proven := c.level(), r.provenOneHistory(c)
	if level && !proven && !canGoBack {
		return errUnproven
	}
	dropped := r.rightCopiesDropped(c)
	if level && dropped.Len() > 0 && !canGoBack {
		return fmt.Errorf("but they cannot go back to one position, and joining them would drop a copy of partitions %v that may be the only right one. "+
			"Go on from another site, or restore a backup", dropped)
	}
	if c.end = c.ahead; level && proven && dropped.Len() == 0 {
		if c.ahead == c.behind {
			return nil
		}
		// Then only a hold's expiry can span them. Whichever half was applied, the account is made to agree
		// with the hold, which expires again if it is still open. Keys that a store has not swept, it will.
		// That gives up the expiries' postings, so going back is better wherever it gives up no write.
		if err := r.audit(ctx, c); err != nil || len(c.excesses) == 0 && c.ahead.Postings == c.behind.Postings || shares == nil || common.Writes < c.ahead.Writes {
			c.end.Times = c.ahead.JoinedWith(c.behind.Times)
			return err
		}
	}
	if !canGoBack {
		return fmt.Errorf("but they stand %d writes apart, from %s to %s, and cannot go back to one position, so any of those would be half applied. "+
			"Start any store of %s that is down. Failing that, go on from another site, or restore a backup",
			c.ahead.Writes-c.behind.Writes, timeOfDay(tallyOf(c.behind)), timeOfDay(tallyOf(c.ahead)), c.site)
	}
	if c.end, c.shares, c.excesses = common, shares, nil; !r.mayBeOneHistory(c) {
		return errTwoHistories
	}
	return nil
}

// rightCopiesDropped returns the partitions in which joining the stores where they stand would cost a copy that is trusted, or may yet be.
// A store that has to skip entries keeps only its share, and those shares do not overlap. Stores that go back to one position keep all that they have there.
func (s *survivors) rightCopiesDropped(c *wholeCopy) (dropped cluster.PartitionSet) {
	for p, share := range c.shares {
		if share.At != c.ahead.Index {
			dropped = dropped.Union(s.stores[p].Partitions.Without(share.Partitions).Without(s.layout.DecidedAgainst(p)))
		}
	}
	return dropped.Intersect(s.layout.Ruled())
}

var errUnproven = errors.New("but they stand in different terms, and nothing proves that they share one history, so their last writes could be half applied. " +
	"Start every other store that is left, since any may have the proof. If one of them is on an old disk, put its newest back. " +
	"Failing that, go on from another site, or restore a backup")

var errTwoHistories = errors.New("but they are of different histories, or were restored from different backups")

// reaches says where each store can go back to, in memory or from a checkpoint.
func (s *survivors) reaches(c *wholeCopy) map[cluster.Process][]storeapi.RecoverableRange {
	all := map[cluster.Process][]storeapi.RecoverableRange{}
	for _, p := range c.stores {
		remains := s.stores[p]
		all[p] = append([]storeapi.RecoverableRange{{From: remains.Floor, Through: remains.At, Partitions: remains.Partitions}}, remains.Past...)
	}
	return all
}

// mayBeOneHistory reports whether each store of a copy could have come to where each later one is.
// They are asked one by one, so nothing has compared their backups as their handshakes would.
func (s *survivors) mayBeOneHistory(c *wholeCopy) bool {
	for p := range c.shares {
		for q := range c.shares {
			a, b := s.stores[p], s.stores[q]
			if a.Origin != b.Origin || positionOf(a.At).RulesOut(positionOf(b.At)) || a.At.Index <= b.At.Index && (a.At.Term > b.At.Term || a.At.Writes > b.At.Writes) {
				return false
			}
		}
	}
	return true
}

// provenOneHistory reports whether each store of a copy is known to stand on the way to the furthest one.
func (s *survivors) provenOneHistory(c *wholeCopy) bool {
	for p := range c.shares {
		if c.ahead.Writes > 0 && !storeapi.ProvesOneHistory(s.stores, s.stores[p].At, c.ahead) {
			return false
		}
	}
	return true
}

// audit finds the accounts that do not have as much held as their open holds add up to.
func (r *Recovery) audit(ctx context.Context, c *wholeCopy) (err error) {
	if c.excesses, err = holdaudit.Excesses(ctx, r.client, c.shares); err != nil {
		return fmt.Errorf("but %w", err)
	}
	return nil
}

// chooseStores has the recovery go on from a site's stores if they are further along than the
// log that was chosen, or none was. It does not pass over such a copy unless the operator names another site.
func (r *Recovery) chooseStores(ctx context.Context, o Choice) error {
	var refusal error
	log, settled := r.founder, false
	better := func(at backupfile.Moment) bool {
		return r.outdoes(at, log) && (r.copy == nil || r.copy.end.Writes < at.Writes && positionOf(r.copy.end).Before(positionOf(at)))
	}
	for _, c := range r.wholeCopies() {
		if o.Site != "" && c.site != o.Site || !better(c.furthest) {
			continue
		}
		switch err := r.settle(ctx, c); {
		case err != nil && !c.ledUpTo && (!settled || better(c.common)):
			refusal = errors.Join(refusal, fmt.Errorf("the stores of %s have every partition, and more than any log to go on from: %w. "+
				"Empty none of them; if they have the same writes, `holdout backup FOLDER --plain --leaderless --from %[1]s` saves them", c.site, err))
		case c.ledUpTo && log == "" && !r.outdoes(c.end, cluster.LogAt(c.site)): // that log has as much, once they are in touch
		case err == nil && refusal == nil:
			if better(c.end) { // how far they had flushed, by which they are sorted, does not tell
				r.founder, r.copy = cluster.LogAt(c.site), c
			}
			settled = settled || !c.ledUpTo || r.copy != nil
		}
	}
	if refusal != nil && r.founder != "" && r.founder.Place() != o.Site {
		return fmt.Errorf("%w\nTo give them up, and go on from an older log, add `--from %s`", refusal, r.founder.Place())
	}
	return refusal
}

// alignTimeout lets a store replay the most that it keeps of its redo log.
const alignTimeout = 30 * time.Minute

// alignStores has each store put its share on its disk, and be ready to go on from the era's end.
func (r *Recovery) alignStores(ctx context.Context) error {
	if r.copy == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, alignTimeout)
	defer cancel()
	var failure error
	failures := adminrpc.FromAll(slices.Collect(maps.Keys(r.copy.shares)), func(p cluster.Process) (error, error) {
		now, err := storeapi.Survey.Call(ctx, r.client, p, struct{}{})
		if err == nil && now.At != r.stores[p].At {
			err = fmt.Errorf("%s has changed since it was looked at", p)
		}
		if err == nil {
			order := storeapi.Alignment{Share: r.copy.shares[p], Era: r.era.Number, To: r.copy.end}
			for account, amount := range r.copy.excesses {
				if order.Partitions.Has(cluster.PartitionOf(r.layout.HashSecret, []byte(account))) {
					order.Excesses = append(order.Excesses, storeapi.Excess{Account: []byte(account), Amount: amount})
				}
			}
			_, err = storeapi.Align.Call(ctx, r.client, p, order)
		}
		return err, nil
	})
	for _, err := range failures {
		failure = errors.Join(failure, err)
	}
	return failure
}

// reach is the furthest that a recovery from the copy could go on from, or zero if there is no such position.
// The furthest store alone does not tell, since it has only its own parts of the writes that the others lack.
func (c *wholeCopy) reach() backupfile.Moment {
	if c.level() {
		return c.ahead
	}
	return c.common
}

// level reports whether the stores have applied the same writes, and their redo logs have no more in common.
func (c *wholeCopy) level() bool {
	return c.ahead.Writes == c.behind.Writes && c.common.Writes <= c.ahead.Writes
}

// whatOfOther tells of the writes that another site's copy has, and that this recovery gives up.
// It advises that site only if a recovery from there would keep more.
func (r *Recovery) whatOfOther(c *wholeCopy) (text string) {
	givenUp := func(at backupfile.Moment) bool {
		return lacks(r.era, r.kept(), trace{at: positionOf(at), Bulletin: protocol.Bulletin{Tally: tallyOf(at)}})
	}
	reach, kept := c.reach(), r.kept().Writes
	if !givenUp(reach) {
		if givenUp(c.furthest) {
			text = fmt.Sprintf("Some stores of %s have parts of writes that this gives up. Its others lack the rest, so no recovery from %[1]s keeps them.\n", c.site)
		}
		return text
	}
	text = fmt.Sprintf("THE STORES OF %s HAVE A WHOLE COPY WITH WRITES THAT THIS GIVES UP. ", c.site)
	if reach.Writes > kept {
		text += fmt.Sprintf("To keep those, run `holdout recover --from %s` instead.\n", c.site)
	} else {
		text += fmt.Sprintf("It is of another history, which has %d writes where this has %d.\n", reach.Writes, kept)
	}
	text += fmt.Sprintf("To save a copy first, try `holdout backup FOLDER --plain --leaderless --from %s`.\n", c.site)
	if reach.Writes > c.behind.Writes {
		text += "Such a backup would lack the last writes, which only their redo logs have.\n"
	}
	return text
}

// whatOfStores says what becomes of the copies that no log leads up to.
func (r *Recovery) whatOfStores() (text string) {
	for _, c := range r.wholeCopies() {
		if r.copy == nil || c.site != r.copy.site {
			text += r.whatOfOther(c)
		}
	}
	c := r.copy
	if c == nil {
		return text
	}
	writes := c.furthest.Writes - c.end.Writes
	text += fmt.Sprintf("The log of %s does not lead up to its stores, so it is set aside, and the cluster goes on from the stores.\n", c.site)
	if len(c.excesses) > 0 {
		text += fmt.Sprintf("In %d accounts, money moves between held and available, so that they agree with their open holds.\n", len(c.excesses))
	}
	if gap, found := c.end.Gaps.Find(c.end.Postings); found && c.leavesGap() {
		text += fmt.Sprintf("%d postings of expired holds are given up, since those holds may be open again. A reader of the feed gets FORKED at that gap,\n"+
			"and can start again from the time %d, with `holdout export balances --at %[2]d`.\n", gap.Last.Number-gap.First.Number+1, gap.Last.Time+1)
	}
	switch {
	case writes > 0:
		return text + fmt.Sprintf("They go to index %d, the last position that all of them can reach. Every write up to %s is kept, and no later one.\n"+
			"Some of them have parts of the last %d writes. Those are dropped whole, with their ids.\n", c.end.Index, r.cutoff(tallyOf(c.end)), writes)
	case c.end.Writes > c.behind.Writes:
		return text + fmt.Sprintf("They go forward to index %d from their redo logs. Every write that they have is kept.\n", c.end.Index)
	case c.ahead != c.behind:
		return text + "They stand at different positions, with no write in between. Every write that they have is kept.\n"
	}
	return text + fmt.Sprintf("Every write that they have is kept. `holdout backup FOLDER --plain --leaderless --from %s` would save a copy first.\n", c.site)
}
