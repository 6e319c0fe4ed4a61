package command

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"holdout/internal/posting"
)

var (
	replyBadAmount  = Error("ERR an amount must be a positive 64-bit integer")
	replyBadBalance = Error("ERR an opening balance must be a 64-bit integer, and may be negative only down to the floor")
	replyBadFloor   = Error("ERR a floor must be a 64-bit integer")
	replyBadHeld    = Error("ERR the amount to keep held must be zero or a positive 64-bit integer")
	replyBadState   = Error("ERR the state must be OPEN, NODEBIT, FROZEN or CLOSED")
	replyBadAll     = Error("ERR ALL cannot be used with HOLD or REFUND")
	replyBadKeep    = Error("ERR KEEP needs HOLD")
	replyBadLate    = Error("ERR LATE needs HOLD")
	replyBadDraws   = Error("ERR DRAWS needs REFUND")
	replyBadAt      = Error("ERR AT needs REFUND, and cannot be used with DRAWS")
	replyBadCursor  = Error("ERR AT needs the cursor of a posting, such as 1799415980962-3")
	replyBadUpTo    = Error("ERR UPTO needs a positive 64-bit integer")
	replyBadBy      = Error("ERR BY needs a 64-bit integer")
	replyBadLegs    = Error("ERR POST must end with LEGS, and then from, to and amount for each leg")
	replyNoChange   = Error("ERR ALTER needs FLOOR or STATE, or DAILY, MONTHLY, CEILING or ZONE")
	replySelfPay    = Error("ERR the payer and the payee are the same account")
	ReplyLongMemo   = Error(fmt.Sprintf("ERR a memo may be up to %d bytes", posting.MaxMemoBytes))
	replyBadRef     = Error(fmt.Sprintf("ERR REF needs from 1 to %d bytes", posting.MaxRefBytes))
	replyLongAsset  = Error(fmt.Sprintf("ERR an asset may be up to %d bytes", posting.MaxAssetBytes))
)

// option is a keyword that a command may have once, and what was found of it.
type option struct {
	keyword  string
	hasValue bool

	given bool
	value []byte
}

// readOptions takes options in any order, and returns the arguments from the first that is none, or that comes a second time.
func readOptions(args [][]byte, options ...*option) (rest [][]byte) {
	for len(args) > 0 {
		i := slices.IndexFunc(options, func(o *option) bool { return IsWord(args[0], o.keyword) })
		if i < 0 || options[i].given || options[i].hasValue && len(args) < 2 {
			break
		}
		o := options[i]
		if o.given, args = true, args[1:]; o.hasValue {
			o.value, args = args[0], args[1:]
		}
	}
	return args
}

// misused is the reply to arguments that readOptions has left. If they begin with one of some options, it names that.
// The options of release 1.3.0 are not named, since that release gives Redis's plain error for them.
func misused(rest [][]byte, options ...*option) Reply {
	for _, o := range options {
		if len(rest) == 0 || !IsWord(rest[0], o.keyword) {
			continue
		}
		if o.given {
			return Error("ERR syntax error: " + strings.ToUpper(o.keyword) + " is given twice")
		}
		return Error("ERR syntax error: " + strings.ToUpper(o.keyword) + " needs a value")
	}
	return ReplySyntax
}

// misplaced is misused for an option that stands in the place of an amount.
func misplaced(rest [][]byte, o *option) Reply {
	if IsWord(rest[0], o.keyword) {
		return Error("ERR syntax error: " + strings.ToUpper(o.keyword) + " stands once, in the place of the amount")
	}
	return ReplySyntax
}

// flag is f if the option was given.
func (o *option) flag(f Flags) Flags {
	if o.given {
		return f
	}
	return 0
}

// integer is the option's value, or zero if it was not given.
func (o *option) integer() (int64, bool) {
	if !o.given {
		return 0, true
	}
	return ParseInteger(o.value)
}

// lifetime is the value of an EX in milliseconds, or zero if it was not given.
func (o *option) lifetime(command string) (ms int64, mistake *Reply) {
	if !o.given {
		return 0, nil
	}
	return parseLifetime(o.value, 1000, command)
}

func isRef(text []byte) bool { return len(text) > 0 && len(text) <= posting.MaxRefBytes }

// withTexts packs a command that may have a memo, a reference and a packed cursor.
func (d Draft) withTexts(memo, ref *option, at []byte) (Command, error) {
	if len(memo.value) > posting.MaxMemoBytes {
		return failing(ReplyLongMemo)
	}
	if d.Values = make([][]byte, 0, 2); ref.given {
		if !isRef(ref.value) {
			return failing(replyBadRef)
		}
		d.Flags, d.Values = d.Flags|FlagRef, append(d.Values, ref.value)
	}
	if memo.given {
		d.Values = append(d.Values, memo.value)
	}
	if at != nil {
		d.Flags, d.Values = d.Flags|FlagAt, append(d.Values, at)
	}
	return d.Checked()
}

func parseAmount(arg []byte) (int64, bool) {
	amount, ok := ParseInteger(arg)
	return amount, ok && amount > 0
}

// parseLeg checks from, to and amount, and gives the amount or an error reply.
func parseLeg(code Opcode, leg [][]byte, first bool) (int64, *Reply) {
	amount, ok := parseAmount(leg[2])
	switch {
	case ok:
	case code != OpTransfer && !first && string(leg[2]) == "0":
		amount = AmountNothing
	case code == OpTransfer || code == OpHold || !IsWord(leg[2], "all"):
		return 0, &replyBadAmount
	case code != OpPost:
		return 0, &replyBadAll
	default:
		amount = AmountAll
	}
	if bytes.Equal(leg[0], leg[1]) {
		return 0, &replySelfPay
	}
	return amount, nil
}

// parseLegs packs a TRANSFER or a POST.
func parseLegs(code Opcode, f Flags, id []byte, other, memo, ref *option, at []byte, legs [][]byte) (Command, error) {
	names, amounts := append(make([][]byte, 0, 6), id), make([]int64, 0, 2)
	if other.given {
		names = append(names, other.value)
	}
	for ; len(legs) > 0; legs = legs[3:] {
		amount, mistake := parseLeg(code, legs, len(amounts) == 0)
		if mistake != nil {
			return failing(*mistake)
		}
		names, amounts = append(names, legs[0], legs[1]), append(amounts, amount)
	}
	var d Draft
	if d.Code, d.Flags, d.Names, d.Numbers = code, f, names, amounts; memo.given || ref.given || at != nil {
		return d.withTexts(memo, ref, at)
	}
	body, err := d.checkedBody()
	return Command{Body: body}, err
}

func parseTransfer(args [][]byte) (Command, error) {
	if len(args)%3 != 1 {
		return failing(Error(WrongArity("transfer").Error()))
	}
	return parseLegs(OpTransfer, 0, args[0], &option{}, &option{}, &option{}, nil, args[1:])
}

func parsePost(args [][]byte) (Command, error) {
	hold, refund, memo := option{keyword: "hold", hasValue: true}, option{keyword: "refund", hasValue: true}, option{keyword: "memo", hasValue: true}
	keep, force := option{keyword: "keep"}, option{keyword: "force"}
	late, draws := option{keyword: "late"}, option{keyword: "draws"}
	ref, at := option{keyword: "ref", hasValue: true}, option{keyword: "at", hasValue: true}
	rest := readOptions(args[1:], &memo, &ref, &hold, &keep, &refund, &force, &late, &draws, &at)
	cursor := packCursor(at.value)
	code, other := OpPost, &hold
	switch {
	case len(rest) > 0 && !IsWord(rest[0], "legs") && IsWord(ref.value, "legs"):
		return failing(replyBadRef)
	case at.given && cursor == nil:
		return failing(replyBadCursor)
	case len(rest) > 0 && !IsWord(rest[0], "legs"), hold.given && refund.given:
		return failing(misused(rest, &late, &draws, &ref, &at))
	case len(rest) < 4 || len(rest)%3 != 1:
		return failing(replyBadLegs)
	case keep.given && !hold.given:
		return failing(replyBadKeep)
	case late.given && !hold.given:
		return failing(replyBadLate)
	case draws.given && !refund.given:
		return failing(replyBadDraws)
	case at.given && (!refund.given || draws.given):
		return failing(replyBadAt)
	case hold.given:
		code = OpPostHold
	case refund.given:
		code, other = OpPostRefund, &refund
	}
	f := force.flag(FlagForce) | keep.flag(FlagKeep) | late.flag(FlagLate) | draws.flag(FlagDraws)
	return parseLegs(code, f, args[0], other, &memo, &ref, cursor, rest[1:])
}

func parseOpen(args [][]byte) (Command, error) {
	floor, asset := option{keyword: "floor", hasValue: true}, option{keyword: "asset", hasValue: true}
	unlimited, strict := option{keyword: "unlimited"}, option{keyword: "strict"}
	limitFlags, limits, mistake := readWithLimits(args[2:], nil, &unlimited, &floor, &asset, &strict)
	if mistake != nil {
		return failing(*mistake)
	}
	if unlimited.given && floor.given {
		return failing(ReplySyntax)
	}
	var start Opening
	var ok bool
	if start.Floor, ok = floor.integer(); !ok {
		return failing(replyBadFloor)
	}
	if start.Balance, ok = ParseInteger(args[1]); !ok || !start.allowed(unlimited.given) {
		return failing(replyBadBalance)
	}
	if len(asset.value) > posting.MaxAssetBytes {
		return failing(replyLongAsset)
	}
	d := Draft{Code: OpOpen, Flags: unlimited.flag(FlagUnlimited) | strict.flag(FlagStrict) | limitFlags, Names: args[:1], Numbers: []int64{start.Balance}}
	if floor.given || asset.given || strict.given || start.Balance < 0 || limitFlags != 0 {
		d.Numbers, d.Values = append(append(d.Numbers, start.Floor), limits...), [][]byte{asset.value}
	}
	return d.Checked()
}

func parseAlter(args [][]byte) (Command, error) {
	floor, state := option{keyword: "floor", hasValue: true}, option{keyword: "state", hasValue: true}
	memo := option{keyword: "memo", hasValue: true}
	f, limits, mistake := readWithLimits(args[2:], &memo, &floor, &state)
	if mistake != nil {
		return failing(*mistake)
	}
	f |= floor.flag(FlagFloor) | state.flag(FlagState)
	lowest, ok := floor.integer()
	switch {
	case f == 0:
		return failing(replyNoChange)
	case IsWord(floor.value, "none"):
		f |= FlagUnlimited
	case !ok:
		return failing(replyBadFloor)
	}
	s := posting.StateOpen
	for ; state.given && !IsWord(state.value, s.String()); s++ {
		if s == posting.StateClosed {
			return failing(replyBadState)
		}
	}
	return Draft{Code: OpAlter, Flags: f, Names: args[:2], Numbers: append([]int64{lowest, int64(s)}, limits...)}.withTexts(&memo, &option{}, nil)
}

func parseHold(args [][]byte) (Command, error) {
	ex, memo := option{keyword: "ex", hasValue: true}, option{keyword: "memo", hasValue: true}
	upTo, ref := option{keyword: "upto", hasValue: true}, option{keyword: "ref", hasValue: true}
	rest := args[4:]
	if IsWord(args[3], upTo.keyword) {
		rest = readOptions(args[3:], &upTo)
		if _, ok := parseAmount(upTo.value); !ok {
			return failing(replyBadUpTo)
		}
	}
	if rest = readOptions(rest, &ex, &memo, &ref); len(rest) > 0 && IsWord(rest[0], ref.keyword) {
		return failing(misused(rest, &ref))
	} else if len(rest) > 0 {
		return failing(misplaced(rest, &upTo))
	}
	leg := args[1:4]
	if upTo.given {
		leg = [][]byte{args[1], args[2], upTo.value}
	}
	amount, mistake := parseLeg(OpHold, leg, true)
	if mistake != nil {
		return failing(*mistake)
	}
	ms, mistake := ex.lifetime("hold")
	if mistake != nil {
		return failing(*mistake)
	}
	return Draft{Code: OpHold, Flags: upTo.flag(FlagUpTo), Names: args[:3], Numbers: []int64{amount, ms}}.withTexts(&memo, &ref, nil)
}

func parseAdjust(args [][]byte) (Command, error) {
	ex, by := option{keyword: "ex", hasValue: true}, option{keyword: "by", hasValue: true}
	rest := args[3:]
	amount, ok := ParseInteger(args[2])
	if IsWord(args[2], by.keyword) {
		rest = readOptions(args[2:], &by)
		if amount, ok = ParseInteger(by.value); !ok {
			return failing(replyBadBy)
		}
	}
	if rest = readOptions(rest, &ex); len(rest) > 0 {
		return failing(misplaced(rest, &by))
	}
	if !ok || amount < 0 && !by.given {
		return failing(replyBadHeld)
	}
	ms, mistake := ex.lifetime("adjust")
	if mistake != nil {
		return failing(*mistake)
	}
	return Draft{Code: OpAdjust, Flags: by.flag(FlagBy), Names: args[:2], Numbers: []int64{amount, ms}}.Checked()
}

func parseCapture(args [][]byte) (Command, error) {
	if len(args) > 2 {
		return failing(ReplySyntax)
	}
	var amount int64
	if len(args) == 2 {
		var ok bool
		if amount, ok = parseAmount(args[1]); !ok {
			return failing(replyBadAmount)
		}
	}
	return Draft{Code: OpCapture, Names: args[:1], Numbers: []int64{amount}}.Checked()
}

// Opening is the balance and the floor with which an account was opened. Only OPEN with STRICT reads it, so it is
// a record of its own, which payments need not carry. It never changes, and there is none if both numbers are zero.
type Opening struct{ Balance, Floor int64 }

// allowed reports whether an account may be opened so. A balance may be negative down to the floor, if there is one.
func (o Opening) allowed(unlimited bool) bool {
	if unlimited {
		return o.Floor == 0
	}
	return o.Balance >= min(o.Floor, 0)
}

// OpeningOf gives the arguments of an OPEN. One that 1.1.0 would have accepted has neither a floor nor an asset.
func OpeningOf(o Operation) (start Opening, terms posting.Terms) {
	if start.Balance = o.Numbers.Number(); o.Numbers.Left > 0 {
		start.Floor = o.Numbers.Number()
		terms.Asset, _ = posting.AssetOf(o.Values.Bytes())
	}
	unlimited := o.Flags.Has(FlagUnlimited)
	terms.Floor, terms.Unlimited, terms.OpenedUnlimited = start.Floor, unlimited, unlimited
	return start, terms
}

// ErrPastAccount is what Parse gives for ACCOUNT with AT. That is read from postings, so a gateway answers it without the engine.
var ErrPastAccount = errors.New("ERR ACCOUNT with AT cannot stand in a MULTI or a script")

func parseAccount(args [][]byte) (Command, error) {
	switch {
	case len(args) == 1:
		return Draft{Code: opAccount, Names: args}.Checked()
	case len(args) == 3 && IsWord(args[1], "at"):
		return Command{}, ErrPastAccount
	}
	return Command{}, WrongArity("account")
}
