package feed

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/rights"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

const (
	// StreamName is the name by which Redis's commands know the feed.
	StreamName = "postings"
	// statementPostings is how many a STATEMENT gives unless it has a COUNT.
	statementPostings = 50
)

// The errors that Redis has too are in its words, by which clients know them.
var (
	errSyntax      = errors.New("ERR syntax error")
	errNotInteger  = errors.New("ERR value is not an integer or out of range")
	errBadCursor   = errors.New("ERR Invalid stream ID specified as stream command argument")
	errOnlyStream  = errors.New("ERR the only stream is '" + StreamName + "'")
	errNoGroups    = errors.New("ERR the feed has no consumer groups: keep the last cursor that you have handled, and give it to XREAD")
	errAllAccounts = errors.New("NOPERM this user may read only some accounts, and so neither the feed nor FIND: use STATEMENT")
	//lint:ignore ST1005 it is Redis's sentence
	errUnbalanced = errors.New("ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be specified.")
)

// lastPossible is after every posting.
var lastPossible = posting.Cursor{Time: math.MaxUint64, Number: math.MaxUint64}

type verb uint8

const (
	verbRange verb = iota // XRANGE, XREVRANGE, STATEMENT or FIND
	verbRead
	verbLength
	verbInfo
	verbBounds
	verbPast // ACCOUNT with AT
	verbHolds
)

// Command is one of this package's commands, whose arguments have been checked.
type Command struct {
	verb     verb
	constant *engine.Reply // if the arguments alone decide the reply

	// The postings that are wanted, in the order of the reply.
	start     posting.Cursor
	inclusive bool           // of start
	end       posting.Cursor // always inclusive
	backward  bool
	count     int              // from 1 to wire.MaxPagePostings
	account   []byte           // the key of a statement's account, or of the reference of a FIND
	likelyFew bool             // see firstLimit
	bookmark  *paging.Bookmark // see asOf

	// The moments of STATEMENT or FIND, whatever its order. Without AFTER, the first is nil.
	since  *posting.Cursor
	before posting.Cursor

	newInFifth string       // see NewInFifth
	scope      rights.Scope // see Confine

	afterID []byte // of HOLDS: the key of the id that its page follows, or nil

	// These are XREAD's.
	fromNow bool // its cursor is $
	blocks  bool
	timeout time.Duration // zero for none
}

// MayBlock reports that the command can keep its connection's later ones waiting.
func (c Command) MayBlock() bool { return c.blocks }

// NewInFifth names the first thing in the command that needs format.Fifth. It is empty if there is none.
func (c Command) NewInFifth() string { return c.newInFifth }

// Confine gives the error for a command that a user with some patterns may not run. One who may not read
// every account can ask only about a single account, and is not shown the balances of those that it may not read.
func (c *Command) Confine(scope rights.Scope) error {
	switch {
	case !scope.LimitsReads():
	case c.account == nil || posting.IsRefKey(c.account):
		return errAllAccounts
	case !scope.MayRead(c.account[1:]):
		return errors.New(string(engine.MayNotRead(c.account[1:]).Text))
	default:
		c.scope = scope
	}
	return nil
}

// Parse checks a command, which is given as its name and arguments and has the arity of that name. The text of an error is the reply.
func Parse(args [][]byte) (Command, error) {
	switch name := lower(args[0]); name {
	case "xread":
		return parseRead(args[1:])
	case "xrange":
		return parseRange(args[1], args[2], args[3], args[4:], false)
	case "xrevrange":
		return parseRange(args[1], args[3], args[2], args[4:], true)
	case "statement":
		return parseStatement(args[1], args[2:])
	case "find":
		return parseFind(args[1], args[2:])
	case "account":
		return parsePast(args[1], args[3])
	case "holds":
		return parseHolds(args[1], args[2:])
	case "xlen":
		return Command{verb: verbLength, count: 1}, checkStream(args[1])
	case "xinfo":
		return parseInfo(args[1], args[2:])
	default:
		panic("feed: no command is called " + name)
	}
}

func checkStream(name []byte) error {
	if string(name) != StreamName {
		return errOnlyStream
	}
	return nil
}

func parseRead(args [][]byte) (c Command, err error) {
	c = Command{verb: verbRead, end: lastPossible, count: wire.MaxPagePostings}
	for counted := false; ; args = args[2:] {
		if len(args) < 2 {
			return c, errSyntax
		}
		switch option := lower(args[0]); {
		case option == "streams":
			return c, c.setStream(args[1:])
		case option == "count" && !counted:
			count, ok := parseInteger(args[1])
			if counted = true; !ok {
				return c, errNotInteger
			}
			if count > 0 {
				c.count = int(min(count, wire.MaxPagePostings))
			}
		case option == "block" && !c.blocks:
			if c.timeout, err = parseTimeout(args[1]); err != nil {
				return c, err
			}
			c.blocks = true
		case option == "group" || option == "noack":
			return c, errNoGroups
		default:
			return c, errSyntax
		}
	}
}

func parseTimeout(text []byte) (time.Duration, error) {
	switch ms, ok := parseInteger(text); {
	case !ok:
		return 0, errors.New("ERR timeout is not an integer or out of range")
	case ms < 0:
		return 0, errors.New("ERR timeout is negative")
	default:
		return time.Duration(min(ms, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond, nil
	}
}

// setStream takes what follows STREAMS.
func (c *Command) setStream(args [][]byte) error {
	switch {
	case len(args)%2 != 0:
		return errUnbalanced
	case len(args) > 2 || checkStream(args[0]) != nil:
		return errOnlyStream
	case string(args[1]) == ">":
		return errNoGroups
	case string(args[1]) == "$":
		if c.fromNow = true; !c.blocks { // nothing comes after the last posting
			c.constant = &replyNothing
		}
		return nil
	}
	var ok bool
	if c.start, ok = posting.ParseCursor(args[1], 0); !ok {
		return errBadCursor
	}
	return nil
}

func parseRange(name, low, high []byte, options [][]byte, backward bool) (Command, error) {
	c := Command{backward: backward, count: wire.MaxPagePostings}
	lower, err := parseBound(low, false)
	if err != nil {
		return c, err
	}
	upper, err := parseBound(high, true)
	if err != nil {
		return c, err
	}
	if lower.innermost.Compare(upper.innermost) > 0 {
		c.constant = new(engine.Array())
	}
	if backward {
		lower, upper = upper, lower
	}
	c.start, c.inclusive, c.end = lower.given, lower.given == lower.innermost, upper.innermost
	if len(options) > 0 {
		if len(options) != 2 || !strings.EqualFold(string(options[0]), "count") {
			return c, errSyntax
		}
		count, ok := parseInteger(options[1])
		if !ok {
			return c, errNotInteger
		}
		if c.count = int(min(max(count, 1), wire.MaxPagePostings)); count <= 0 {
			c.constant = &replyNothing
		}
	}
	return c, checkStream(name)
}

// bound is one end of a range. The cluster must be told the cursor that the client gave, since it judges whether that was given up.
type bound struct {
	given     posting.Cursor
	innermost posting.Cursor // the nearest cursor to it that the range includes
}

func parseBound(text []byte, upper bool) (bound, error) {
	switch string(text) {
	case "-":
		return bound{}, nil
	case "+":
		return bound{lastPossible, lastPossible}, nil
	}
	var bare uint64
	if upper {
		bare = math.MaxUint64
	}
	exclusive := len(text) > 0 && text[0] == '('
	if exclusive {
		text = text[1:]
	}
	switch c, ok := posting.ParseCursor(text, bare); {
	case !ok:
		return bound{}, errBadCursor
	case !exclusive:
		return bound{c, c}, nil
	case upper && c == posting.Cursor{}:
		return bound{}, errors.New("ERR invalid end ID for the interval")
	case upper:
		return bound{c, predecessor(c)}, nil
	case c == lastPossible:
		return bound{}, errors.New("ERR invalid start ID for the interval")
	default:
		return bound{c, successor(c)}, nil
	}
}

// successor and predecessor take a cursor for one number of 128 bits, as Redis does.
func successor(c posting.Cursor) posting.Cursor {
	if c.Number++; c.Number == 0 {
		c.Time++
	}
	return c
}

func predecessor(c posting.Cursor) posting.Cursor {
	if c.Number--; c.Number == math.MaxUint64 {
		c.Time--
	}
	return c
}

func accountKey(name []byte) ([]byte, error) {
	if len(name) > engine.MaxNameBytes {
		return nil, fmt.Errorf("ERR keys, accounts and ids may be up to %d bytes", engine.MaxNameBytes)
	}
	return append([]byte{engine.NamespaceAccount}, name...), nil
}

// parseCount takes the COUNT of STATEMENT, FIND or HOLDS.
func parseCount(text []byte) (int, error) {
	count, ok := parseInteger(text)
	if !ok || count < 1 {
		return 0, errors.New("ERR COUNT must be a positive integer")
	}
	return int(min(count, wire.MaxPagePostings)), nil
}

func parseInfo(subcommand []byte, args [][]byte) (Command, error) {
	c := Command{verb: verbInfo, count: 1}
	switch name := lower(subcommand); {
	case name != "stream" && name != "groups" && name != "bounds":
		return c, fmt.Errorf("ERR unknown subcommand '%.128s'. Try XINFO STREAM, GROUPS or BOUNDS", subcommand)
	case len(args) == 0:
		return c, engine.WrongArity("xinfo|" + name)
	case len(args) > 1:
		return c, errSyntax
	case name == "bounds":
		c.verb = verbBounds
	case name == "groups":
		c.constant = new(engine.Array())
	}
	return c, checkStream(args[0])
}

// parseInteger takes only the shortest spelling of a number, as Redis does.
func parseInteger(text []byte) (int64, bool) {
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil && len(text) == len(strconv.FormatInt(n, 10))
}

func lower(arg []byte) string { return strings.ToLower(string(arg)) }
