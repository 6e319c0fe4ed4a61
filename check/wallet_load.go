package main

import (
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	walletCount = 6
	pageSize    = "500"
)

// A walletLoad is what the clients of one wallet know. Only they touch its accounts.
type walletLoad struct {
	name      string
	mu        sync.Mutex
	holds     [][]string // the commands that were granted, with that amount in place of UPTO
	originals [][]string // the transfers and posts that succeeded, and the holds
	decided   [][]string // all that were answered, refusals included
	cursors   []string
	refs      []string
	cursorOf  sync.Map // of each POST that succeeded, by its id
}

// startWallets adds clients of the ledger's commands, and readers of the feed that change gateways.
func (l *Load) startWallets() {
	var openings []*Op
	var wallets []*walletLoad
	for i := range int64(walletCount) {
		name := l.prefix + "w" + itoa(i)
		wallets = append(wallets, &walletLoad{name: name})
		for _, terms := range w("bank,0,UNLIMITED a0,1000,FLOOR,-500 a1,1000 a2,1000,FLOOR,100 a3,0") {
			words := strings.Split(terms, ",")
			openings = append(openings, op(name, slices.Concat(cmd("OPEN", name+":"+words[0]), words[1:], w("ASSET USD"))))
		}
		openings = append(openings, op(name, cmd("OPEN", name+":euros", "1000", "ASSET", "EUR")))
	}
	if !l.batch("wallet", "", openings, 30*time.Second) {
		l.s.abandon("the wallets could not be opened")
	}
	for i := range 4 * walletCount {
		wa := wallets[i%walletCount]
		l.spawn("wallet", i/walletCount%3, []time.Duration{hasty, patient}[i/walletCount%2], func(c *Client) {
			l.walletTurn.RLock()
			defer l.walletTurn.RUnlock()
			c.walletStep(wa)
		})
	}
	cursor := "0"
	l.spawn("feed", 0, patient, func(c *Client) {
		if page := postingsOf(c.do("", cmd("XREAD", "COUNT", pageSize, "BLOCK", "500", "STREAMS", "postings", cursor))); len(page) > 0 {
			cursor = page[len(page)-1].cursor
		}
		if c.rnd.Intn(10) == 0 {
			c.move()
		}
	})
	for gw := range 3 {
		l.spawn("feed", gw, hasty, func(c *Client) {
			c.do("", w("XREVRANGE postings + - COUNT 3"))
			time.Sleep(50 * time.Millisecond)
		})
	}
}

// auditFeed reads every posting, once the load has stopped.
func (l *Load) auditFeed() bool {
	c := l.client("feed", 0, patient)
	c.phase = "audit"
	defer c.close()
	for from, end := "-", time.Now().Add(25*time.Second); time.Now().Before(end); {
		o := op("", cmd("XRANGE", "postings", from, "+", "COUNT", "5000"))
		if !c.exchange([]*Op{o}, 0, false) || o.reply().T != '*' {
			c.move()
			sleep(.1)
			continue
		}
		page := postingsOf(o)
		if len(page) == 0 {
			return true
		}
		from, end = "("+page[len(page)-1].cursor, time.Now().Add(25*time.Second)
	}
	return false
}

func oneOf[T any](c *Client, choices ...T) T { return choices[c.rnd.Intn(len(choices))] }

// recent picks one of the last few of a list, or the zero value.
func recent[T any](c *Client, wa *walletLoad, list *[]T) (choice T) {
	wa.mu.Lock()
	defer wa.mu.Unlock()
	if n := len(*list); n > 0 {
		choice = (*list)[n-1-c.rnd.Intn(min(n, oneOf(c, 3, 3, 30, n)))]
	}
	return choice
}

func (c *Client) walletAccount(wa *walletLoad) string {
	if c.rnd.Intn(30) == 0 {
		return wa.name + oneOf(c, ":euros", ":nobody")
	}
	return wa.name + oneOf(c, ":a0", ":a1", ":a2", ":a3", ":bank")
}

// walletLeg is from the given account, or from any.
func (c *Client) walletLeg(wa *walletLoad, from string) []string {
	if from == "" {
		from = c.walletAccount(wa)
	}
	for {
		if to := c.walletAccount(wa); to != from {
			return cmd(from, to, c.amountUpTo(600))
		}
	}
}

func (c *Client) amountUpTo(most int64) string { return itoa(1 + c.rnd.Int63n(max(1, most))) }

// maybe gives the words once in so many times.
func (c *Client) maybe(times int, words ...string) []string {
	if c.rnd.Intn(times) == 0 {
		return words
	}
	return nil
}

// maybeNew is maybe for what needs format 9.
func (c *Client) maybeNew(times int, words ...string) []string {
	if c.l.s.oldFormat {
		return nil
	}
	return c.maybe(times, words...)
}

// someRef gives a new reference or a recent one, for FIND to list several commands.
func (c *Client) someRef(wa *walletLoad) string {
	ref := recent(c, wa, &wa.refs)
	if ref == "" || c.rnd.Intn(2) == 0 {
		ref = c.l.unique(wa.name + ":r")
		wa.mu.Lock()
		defer wa.mu.Unlock()
		wa.refs = append(wa.refs, ref)
	}
	return ref
}

// newLimits sets limits near what an account has spent and has, so that the next few commands race for the rest.
func (c *Client) newLimits(wa *walletLoad, account string) []string {
	now := c.do(wa.name, cmd("ACCOUNT", account)).reply()
	near := func(used int64) string { return oneOf(c, itoa(max(0, used+c.rnd.Int63n(3000)-200)), "NONE") }
	// The last zone is the next to reach midnight, where that is a zone.
	quarters := (96-(time.Now().Unix()/900+1)%96+48)%96 - 48
	zone := time.Time{}.In(time.FixedZone("", int(quarters)*900)).Format("-07:00")
	return slices.Concat(
		cmd("DAILY", near(atoi(now.field("spent_day"))), "MONTHLY", near(atoi(now.field("spent_month")))),
		cmd("CEILING", near(atoi(now.field("available"))+atoi(now.field("held")))),
		c.maybe(3, "ZONE", oneOf(c, "+00:00", "-12:00", "+14:00", zone)))
}

// legsOf gives the legs of a HOLD, a TRANSFER or a POST.
func legsOf(c []string) []string {
	switch c[0] {
	case "HOLD":
		return c[2:5]
	case "TRANSFER":
		return c[2:]
	}
	return c[slices.Index(c, "LEGS")+1:]
}

// walletCommand makes up a command, which may well be refused. It is nil if there is nothing yet for it to refer to.
func (c *Client) walletCommand(wa *walletLoad) []string {
	id := c.l.unique(wa.name + ":t")
	post := slices.Concat(cmd("POST", id), c.maybe(8, "FORCE"), c.maybe(2, "MEMO", "for "+id), c.maybeNew(3, "REF", c.someRef(wa)))
	hold, original := recent(c, wa, &wa.holds), recent(c, wa, &wa.originals)
	if c.rnd.Intn(20) == 0 { // any id, in place of a hold or an original
		if other := recent(c, wa, &wa.decided); hold != nil && original != nil && other[0] != "CAPTURE" && other[0] != "RELEASE" {
			named := oneOf(c, w("HOLD LATE"), w("REFUND DRAWS"))
			return slices.Concat(post, cmd(named[0], other[1]), c.maybeNew(2, named[1]), cmd("LEGS"), legsOf(hold))
		}
	}
	switch n := c.rnd.Intn(100); {
	case n < 8:
		return slices.Concat(cmd("TRANSFER", id), c.walletLeg(wa, ""), c.maybe(4, c.walletLeg(wa, "")...))
	case n < 25:
		leg := c.walletLeg(wa, "")
		leg[2] = oneOf(c, leg[2], leg[2], leg[2], "ALL")
		return slices.Concat(post, cmd("LEGS"), c.maybe(4, c.walletLeg(wa, "")...), leg, c.maybeNew(8, append(c.walletLeg(wa, "")[:2], "0")...))
	case n < 45:
		leg := slices.Insert(c.walletLeg(wa, ""), 2, c.maybeNew(3, "UPTO")...)
		return slices.Concat(cmd("HOLD", id), leg, cmd("EX", oneOf(c, "1", "2", "2")), c.maybe(2, "MEMO", "for "+id), c.maybeNew(2, "REF", c.someRef(wa)))
	case n < 50 && !c.l.s.oldFormat:
		account := c.walletAccount(wa)
		return slices.Concat(cmd("ALTER", id, account), c.newLimits(wa, account))
	case n < 57:
		state := cmd("STATE", oneOf(c, "open", "open", "open", "open", "open", "open", "open", "nodebit", "frozen", "closed"))
		return slices.Concat(cmd("ALTER", id, c.walletAccount(wa)), state, c.maybe(4, "FLOOR", oneOf(c, "none", "0", "0", "-500", "300")), c.maybeNew(3, "MEMO", "for "+id))
	case hold == nil || original == nil:
		return nil
	case n < 69:
		leg := cmd(hold[2], hold[3], c.amountUpTo(atoi(hold[4])*5/4))
		return slices.Concat(post, cmd("HOLD", hold[1]), c.maybe(2, "KEEP"), c.maybeNew(2, "LATE"), cmd("LEGS"), leg, c.maybe(3, c.walletLeg(wa, oneOf(c, hold[2], ""))...))
	case n < 77:
		amount := c.maybeNew(2, "BY", itoa(c.rnd.Int63n(600)-300))
		if amount == nil {
			amount = cmd(oneOf(c, "0", hold[4], c.amountUpTo(900), c.amountUpTo(900)))
		}
		return slices.Concat(cmd("ADJUST", id, hold[1]), amount, c.maybe(3, "EX", "1"))
	case n < 83: // every CAPTURE of one hold is the same, so that the feed tells which command ran
		if amount := atoi(hold[4]); amount%2 == 0 {
			return cmd("CAPTURE", hold[1], itoa(amount/2))
		}
		return cmd("CAPTURE", hold[1])
	case n < 86:
		return cmd("RELEASE", hold[1])
	case n < 91 && !c.l.s.oldFormat:
		return slices.Concat(post, cmd("REFUND", hold[1], "DRAWS", "LEGS", hold[3], hold[2], c.amountUpTo(atoi(hold[4])/2)))
	}
	if cursor, known := wa.cursorOf.Load(original[1]); known {
		post = append(post, c.maybeNew(3, "AT", cursor.(string))...)
	}
	paid := legsOf(original)
	paid = paid[3*c.rnd.Intn(len(paid)/3):]
	back := cmd(paid[1], paid[0], c.amountUpTo(atoi(paid[2])*3/4))
	return slices.Concat(post, cmd("REFUND", original[1], "LEGS"), back, c.maybe(6, back...))
}

func (c *Client) walletStep(wa *walletLoad) {
	switch n := c.rnd.Intn(100); {
	case n < 70:
		switch command := c.walletCommand(wa); {
		case command == nil:
		case command[0] == "POST" && !slices.Contains(command, "ALL") && c.maybeNew(10, "RESEND") != nil:
			c.do(wa.name, multi(cmd("RESEND"), command)...) // only once, since UNAVAILABLE may be its last word
		default:
			c.decide(wa, command)
		}
	case n < 76:
		if again := recent(c, wa, &wa.decided); again != nil {
			c.do(wa.name, again)
		}
	case n < 84:
		read := cmd("ACCOUNT", c.walletAccount(wa))
		if cursor := recent(c, wa, &wa.cursors); cursor != "" {
			read = append(read, c.maybeNew(2, "AT", c.momentOf(cursor))...)
		}
		c.do(wa.name, read)
	case n < 90:
		if original := recent(c, wa, &wa.originals); original != nil {
			c.do(wa.name, cmd("LOOKUP", original[1]))
		}
	case n < 92 && !c.l.s.oldFormat:
		list := cmd("HOLDS", c.walletAccount(wa), "COUNT", c.amountUpTo(6))
		if hold := recent(c, wa, &wa.holds); hold != nil {
			list = append(list, c.maybe(3, "AFTER", hold[1])...)
		}
		c.do(wa.name, list)
	default:
		list := c.maybeNew(2, "FIND", c.someRef(wa))
		if list == nil {
			list = cmd("STATEMENT", c.walletAccount(wa))
		}
		list = slices.Concat(list, cmd("COUNT", c.amountUpTo(12)), c.maybeNew(3, "ASC"))
		if cursor := recent(c, wa, &wa.cursors); cursor != "" {
			list = slices.Concat(list, c.maybe(3, "BEFORE", c.momentOf(cursor)), c.maybeNew(3, "AFTER", c.momentOf(recent(c, wa, &wa.cursors))))
		}
		c.do(wa.name, list)
	}
}

// momentOf gives a cursor, or its time.
func (c *Client) momentOf(cursor string) string {
	millis, _ := parseCursor(cursor)
	return oneOf(c, cursor, itoa(millis))
}

// decide sends a command until it has an outcome, and notes what later commands can refer to.
func (c *Client) decide(wa *walletLoad, command []string) {
	o := c.do(wa.name, command)
	for ; !decided(o); o = c.do(wa.name, command) {
		if c.l.stopped.Load() {
			return
		}
	}
	wa.mu.Lock()
	defer wa.mu.Unlock()
	if wa.decided = append(wa.decided, command); o.reply().T == '-' {
		return
	}
	if cursor := o.reply().field("cursor"); cursor != "" {
		if wa.cursors = append(wa.cursors, cursor); command[0] == "POST" {
			wa.cursorOf.Store(command[1], cursor)
		}
	}
	if command[0] == "HOLD" {
		if command[4] == "UPTO" {
			command = append(slices.Clone(command[:4]), o.reply().field("amount"))
		}
		wa.holds = append(wa.holds, command)
	}
	if slices.Contains(w("HOLD TRANSFER POST"), command[0]) {
		wa.originals = append(wa.originals, command)
	}
}

// decided tells whether the cluster has said what it makes of a request, if only that it is wrong.
func decided(o *Op) bool { return o.outcome() == answered || o.reply().code() == "ERR" }
