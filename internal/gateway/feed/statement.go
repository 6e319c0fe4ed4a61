package feed

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"holdout/internal/engine"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

var replyTrimmedSince = engine.Error("TRIMMED the postings after that moment are no longer all kept; leave out AFTER for those that are")

func parseStatement(account []byte, options [][]byte) (Command, error) {
	key, err := accountKey(account)
	if err != nil {
		return Command{}, err
	}
	return parseList(Command{account: key}, options)
}

func parseFind(ref []byte, options [][]byte) (Command, error) {
	if len(ref) == 0 || len(ref) > posting.MaxRefBytes {
		return Command{}, fmt.Errorf("ERR FIND needs a REF, which has from 1 to %d bytes", posting.MaxRefBytes)
	}
	return parseList(Command{account: append([]byte{posting.RefNamespace}, ref...), newInFifth: "FIND"}, options)
}

// parseList takes the options that STATEMENT and FIND share.
func parseList(c Command, options [][]byte) (_ Command, err error) {
	c.before, c.backward, c.count = lastPossible, true, statementPostings
	for given := map[string]bool{}; len(options) > 0 && err == nil; options = options[1:] {
		option := strings.ToUpper(string(options[0]))
		isNew := option == "AFTER" || option == "ASC"
		if isNew {
			c.newInFifth = cmp.Or(c.newInFifth, option)
		}
		switch {
		case !isNew && option != "BEFORE" && option != "COUNT":
			err = errSyntax
		case given[option]:
			err = c.misused(option, "is given twice")
		case option == "ASC":
			c.backward = false
		case len(options) < 2:
			err = c.misused(option, "needs a value")
		case option == "COUNT":
			c.count, err = parseCount(options[1])
		case option == "BEFORE":
			c.before, err = parseMoment(option, options[1])
		default:
			c.since = new(posting.Cursor)
			*c.since, err = parseMoment(option, options[1])
		}
		if given[option] = true; option != "ASC" && err == nil {
			options = options[1:]
		}
	}
	c.start, c.end = c.before, posting.Cursor{}
	if !c.backward {
		c.start, c.end = *cmp.Or(c.since, new(posting.Cursor)), lastPossible
	}
	return c, err
}

// misused names the option, unless release 1.3.0 gave Redis's plain error for the same command.
func (c *Command) misused(option, how string) error {
	if c.newInFifth == "" {
		return errSyntax
	}
	return fmt.Errorf("%w: %s %s", errSyntax, option, how)
}

func parseMoment(option string, text []byte) (posting.Cursor, error) {
	moment, ok := posting.ParseMoment(text)
	if !ok {
		return moment, fmt.Errorf("ERR a moment is a posting's cursor, or a time in Unix milliseconds, not seconds: %s has %q", option, text[:min(len(text), 64)])
	}
	return moment, nil
}

// bounded makes a query of the bounds of STATEMENT or FIND, given the one from which its page begins.
func (r *rangeReader) bounded(q wire.PostingQuery, from posting.Cursor) wire.PostingQuery {
	since := r.since
	if !r.backward {
		if r.taken > 0 {
			since = new(from)
		}
		from, q.Inclusive = r.before, false
	}
	if since != nil {
		q.Since = new(carried(*since))
	}
	return startingAt(q, from)
}

func startingAt(q wire.PostingQuery, bound posting.Cursor) wire.PostingQuery {
	bound = carried(bound)
	q.Time, q.Number = int64(bound.Time), bound.Number
	return q
}

// carried is a bound as a query can hold it. Any later one is after every posting too.
func carried(bound posting.Cursor) posting.Cursor {
	if bound.Time > math.MaxInt64 {
		return posting.Cursor{Time: math.MaxInt64, Number: math.MaxUint64}
	}
	return bound
}
