package main

// The stories of this file strike at the files of the stores: power cuts, bad blocks, and the conversion from release 1.3.0.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// storeFiles has a pattern for each kind of file under a store's folder data.
var storeFiles = w(`accounts-*.sorted openings-*.sorted ids-*.records ids-*.hashes postings-*.records statements-*.records
	*.sst MANIFEST-* ids-tables.list flushed past/redo-* past/checkpoint-*/label`)

// A hoard is data that the load leaves alone, so that it is soon only in the stores' files. Every answer about it is known.
// It is too large to record, and is judged on the spot.
type hoard struct {
	s        *Story
	balances []int64
	postings []int64    // how many each account has
	payments [][]string // as they were sent
	cursors  []string   // of each payment
}

const (
	hoardKeys   = 1000
	hoardSample = 500 // how many accounts and payments are looked at closely
)

func hoardAccount(i int) string { return fmt.Sprint("hoard:", i) }
func hoardOpening(i int) int64  { return 1_000_000 + int64(i) }
func hoardValue(i int) string   { return strings.Repeat(fmt.Sprint(i, "-"), 20) }

func (s *Story) newHoard(accounts int) *hoard {
	s.mark(Mark{Kind: "other-keys"})
	h := &hoard{s: s}
	var commands [][]string
	for i := range accounts {
		h.balances, h.postings = append(h.balances, hoardOpening(i)), append(h.postings, 1)
		commands = append(commands, cmd("OPEN", hoardAccount(i), itoa(hoardOpening(i))))
	}
	for i := range hoardKeys {
		commands = append(commands, cmd("SET", hoardAccount(i), hoardValue(i)))
	}
	if slices.ContainsFunc(s.answers(commands, 2*time.Minute), unanswered) {
		s.abandon("the hoard could not be written")
	}
	h.pay(5000)()
	return h
}

func unanswered(r Reply) bool { return r.T == 0 || r.code() == "UNAVAILABLE" || r.code() == "UNKNOWN" }

// answers sends commands that are safe to repeat, until each is answered or the time is up.
func (s *Story) answers(commands [][]string, patience time.Duration) []Reply {
	replies := make([]Reply, len(commands))
	for gw, end := 0, time.Now().Add(patience); time.Now().Before(end); gw = (gw + 1) % len(entries) {
		var open []int
		var batch [][]string
		for i := 0; i < len(commands) && len(open) < 5000; i++ {
			if unanswered(replies[i]) {
				open, batch = append(open, i), append(batch, commands[i])
			}
		}
		if open == nil {
			break
		}
		if c, err := s.dial(gw); err == nil {
			c.SetDeadline(time.Now().Add(min(patience, patient)))
			go c.Write(encode(batch...))
			for i, r := range plain(c).some(len(batch)) {
				replies[open[i]] = r
			}
			c.Close()
		}
		sleep(.05)
	}
	return replies
}

// pay starts so many payments, and returns a function that waits for them.
func (h *hoard) pay(count int) (wait func()) {
	var payments [][]string
	for n := range count {
		id, from := fmt.Sprint("hoard-", len(h.payments)+n), h.s.rnd.Intn(len(h.balances))
		to, amount := (from+1+h.s.rnd.Intn(len(h.balances)-1))%len(h.balances), 1+h.s.rnd.Int63n(100)
		h.balances[from], h.balances[to] = h.balances[from]-amount, h.balances[to]+amount
		h.postings[from], h.postings[to] = h.postings[from]+1, h.postings[to]+1
		payment := cmd("POST", id, "LEGS", hoardAccount(from), hoardAccount(to), itoa(amount))
		if !h.s.oldFormat {
			payment = slices.Insert(payment, 2, "REF", id)
		}
		payments = append(payments, payment)
	}
	done := make(chan []Reply)
	go func() { done <- h.s.answers(payments, time.Minute) }()
	return func() {
		for _, r := range <-done {
			if h.cursors = append(h.cursors, r.field("cursor")); r.field("cursor") == "" {
				h.s.abandon("after `%s`, a payment in the hoard gave %v", h.s.lastText, r)
			}
		}
		h.payments = append(h.payments, payments...)
	}
}

// check reads every balance and key, and something of every other kind of file. It fails for a wrong answer, and counts the missing ones.
func (h *hoard) check(promises string, patience time.Duration) (missing int) {
	var commands [][]string
	var right []func(Reply) bool
	ask := func(isRight func(Reply) bool, command ...string) {
		commands, right = append(commands, command), append(right, isRight)
	}
	for first := 0; first < len(h.balances); first += 100 {
		balances, command := h.balances[first:min(first+100, len(h.balances))], cmd("BALANCE")
		for i := range balances {
			command = append(command, hoardAccount(first+i))
		}
		ask(func(r Reply) bool {
			return slices.EqualFunc(r.A, balances, func(got Reply, want int64) bool { return got.String() == fmt.Sprintf("[%d 0]", want) })
		}, command...)
	}
	for i := range hoardKeys {
		ask(func(r Reply) bool { return r.S == hoardValue(i) }, "GET", hoardAccount(i))
	}
	for _, i := range h.s.rnd.Perm(len(h.balances))[:hoardSample] {
		ask(func(r Reply) bool { return r.T == ':' && r.N == 0 }, "OPEN", hoardAccount(i), itoa(hoardOpening(i)), "STRICT")
		ask(func(r Reply) bool {
			page := postingsIn(r.A)
			return int64(len(page)) == h.postings[i] && page[len(page)-1].fields["amount"] == itoa(hoardOpening(i))
		}, "STATEMENT", hoardAccount(i))
	}
	for _, i := range h.s.rnd.Perm(len(h.payments))[:hoardSample] {
		ask(func(r Reply) bool { return r.field("cursor") == h.cursors[i] && r.field("replayed") == "1" }, h.payments[i]...)
		if h.payments[i][2] == "REF" {
			ask(func(r Reply) bool { return len(r.A) == 1 && postingsIn(r.A)[0].cursor == h.cursors[i] }, "FIND", h.payments[i][3])
		}
	}
	h.s.rnd.Shuffle(len(commands), func(a, b int) { // since one that waits holds up the replies behind it
		commands[a], commands[b], right[a], right[b] = commands[b], commands[a], right[b], right[a]
	})
	wrong, example := 0, ""
	for i, r := range h.s.answers(commands, patience) {
		if unanswered(r) {
			missing++
		} else if !right[i](r) {
			wrong, example = wrong+1, fmt.Sprintf("`%s` gave %v", clip(strings.Join(commands[i], " "), 80), r)
		}
	}
	h.s.seen(wrong == 0, "B12 B14 "+promises, "after `%s`, %d answers about the hoard were wrong: %s", h.s.lastText, wrong, example)
	return missing
}

// readBack is check where service is promised.
func (h *hoard) readBack(promises string) {
	missing := h.check(promises, time.Minute)
	h.s.seen(missing == 0, promises, "after `%s`, %d commands about the hoard got no answer", h.s.lastText, missing)
}

// readFrom gives a site the lead, since the leader's own stores answer.
func (h *hoard) readFrom(site, promises string) {
	h.s.insist("D37", "handover "+site)
	h.readBack(promises)
}

// beginWithSmallMemory makes the logs ask the stores for everything, and the stores their disks for much.
func (s *Story) beginWithSmallMemory(begin func(...string)) {
	begin("log_memory=0B", "store_memory=48MiB", "log_size=16MiB")
	s.allowExits()
}

// cutPower has the kernel drop what the places have not synced, and starts them again.
func (s *Story) cutPower(places ...string) {
	for _, place := range places {
		s.dropUnsynced(place)
	}
	s.fault(each("kill", places...)...)
	for _, place := range places {
		s.remount(place)
	}
	s.fault(each("start", places...)...)
	s.lastText = "a power cut at " + strings.Join(places, " ")
}

// storePowerCuts cuts the power of everything amid payments, mostly at the last site, where no other copy can hide a loss.
func storePowerCuts(s *Story) {
	s.beginWithSmallMemory(s.beginOnExt4)
	h := s.newHoard(20_000)
	for _, lost := range [][]string{nil, w("sea sjc dal"), nil, w("ash"), nil, nil, nil, nil, nil} {
		s.shrink(lost...)
		voters := s.status().Voters
		sleep(6 * s.rnd.Float64())
		paid := h.pay(10_000)
		sleep(2 * s.rnd.Float64())
		s.cutPower(slices.Concat(voters, entries)...)
		s.resume(1, "D80")
		paid()
		s.rejoin(len(voters), "D9")
		h.readBack("D80")
	}
	s.finish("B14 D80")
}

// spoil changes some bytes in the blocks of a store's files of one kind. It returns a function that puts back what is still changed.
func (s *Story) spoil(store, kind string) (mend func()) {
	const width = 8
	var undo []func()
	paths, _ := filepath.Glob(filepath.Join(s.dir, store, "data", kind))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		used := len(bytes.TrimRight(text, "\x00"))
		file, err := os.OpenFile(path, os.O_RDWR, 0) // which stays the same file if the store moves it
		if err != nil || used < width {
			continue
		}
		for from := 0; from+width <= used; from += max(4096, used/4) {
			offset := from + s.rnd.Intn(min(4096, used-from)-width+1)
			good, bad := text[offset:offset+width], make([]byte, width)
			s.rnd.Read(bad)
			file.WriteAt(bad, int64(offset))
			undo = append(undo, func() {
				now := make([]byte, width)
				if file.ReadAt(now, int64(offset)); bytes.Equal(now, bad) {
					file.WriteAt(good, int64(offset))
				}
			})
		}
	}
	if undo == nil {
		s.mark(Mark{Kind: "incomplete", Text: store + " had no " + kind})
	}
	return func() {
		for _, putBack := range undo {
			putBack()
		}
	}
}

// logCounter returns a function that counts the times that a process has logged a text since.
func (s *Story) logCounter(name, text string) func() int {
	path := s.process(name).Log
	count := func() int {
		all, _ := os.ReadFile(path)
		return bytes.Count(all, []byte(text))
	}
	before := count()
	return func() int { return count() - before }
}

// storeBadBlocks damages each kind of file in turn, beside a sound copy. That site is then read from, and in the end is left alone.
func storeBadBlocks(s *Story) {
	s.beginWithSmallMemory(s.begin)
	h := s.newHoard(20_000)
	s.shrink("sea", "sjc")
	sleep(30) // for the stores to write every kind of file
	var noticed []string
	site, stores := "", w("/store-0 /store-1")
	for kinds := range slices.Chunk(storeFiles, len(stores)) {
		site = s.follower()
		s.fault("stop " + site)
		var complaints []func() int
		for i, kind := range kinds {
			s.spoil(site+stores[i], kind)
			complaints = append(complaints, s.logCounter(site+stores[i], "damage"))
		}
		s.fault("start " + site)
		s.lastText = fmt.Sprint("bad blocks in ", kinds, " at ", site)
		s.rejoin(3, "D81")
		h.readFrom(site, "D81")
		s.serve(0, "B5 D81")
		s.rejoin(3, "D81")
		for i, kind := range kinds {
			if complaints[i]() > 0 {
				noticed = append(noticed, kind)
			}
		}
	}
	s.note("the stores reported the damage to %v", noticed)
	s.scrub("D81")
	s.shrink(without(s.status().Voters, site)...)
	h.readBack("D81")
	s.finish("B14 D81")
}

// storeBadLast damages each kind of file of the only copy. The store may refuse, but must serve all again once the bytes are put back.
func storeBadLast(s *Story) {
	s.beginWithSmallMemory(s.begin)
	h := s.newHoard(20_000)
	s.shrink("sea", "sjc", "dal", "ash")
	sleep(25) // for the stores to write every kind of file
	var refused []string
	for i, kind := range storeFiles {
		store := "chi/store-" + itoa(int64(i%2))
		s.fault(w("stop stop kill")[i%3] + " " + store)
		mend := s.spoil(store, kind)
		s.fault("start " + store)
		s.lastText = "bad blocks in " + kind + " at " + store
		if h.check("D81", 6*time.Second) > 0 {
			refused = append(refused, kind)
		}
		s.fault("kill " + store)
		mend()
		s.fault("start " + store)
		s.lastText = "the bad blocks in " + kind + " at " + store + " were put right"
		s.resume(0, "D81")
		h.readBack("D81")
	}
	if s.note("commands were refused for the damage to %v", refused); refused == nil {
		s.abandon("no command met any damage")
	}
	s.finish("B14 D81")
}

// upgradeConversion rolls a cluster of 1.3.0 forward, and cuts the power of its sites while they convert their accounts.
// One has a full disk instead. After the raise, each site is read from, and one that was interrupted is left alone.
func upgradeConversion(s *Story) {
	old, err := buildRelease(s.work)
	if err != nil {
		s.abandon("%v", err)
	}
	s.install(old)
	s.oldFormat = true
	s.beginWithSmallMemory(s.beginOnExt4)
	h := s.newHoard(60_000)
	s.install(holdout)
	cuts := 0
	for _, site := range sites {
		paid := h.pay(2000)
		s.must("D46", "safe-to-stop --wait 80s "+site+"/log")
		s.fault("stop " + site)
		converted := s.logCounter(site+"/store-0", "kind=openings") // which come after the accounts
		if site == "dal" {
			s.fillDisk(site)
			s.fault("start " + site)
			s.serve(5, "B5")
			os.Remove(filepath.Join(s.dir, site, "filler"))
		}
		for tries := 0; tries < 3 && site != "dal" && converted() == 0; tries++ {
			if s.startAndCutPower(site); converted() == 0 {
				cuts++
			}
		}
		s.fault("start " + site)
		paid()
		s.rejoin(5, "D46 D82")
		_, done := s.await(60, func(*Status) bool { return converted() > 0 })
		s.seen(done, "D82", "%s has not converted its accounts", site)
		s.scrub("D82")
	}
	if s.note("%d power cuts came before a conversion had ended", cuts); cuts == 0 {
		s.abandon("every conversion ended before its power cut")
	}
	for _, entry := range entries {
		s.must("D46", "safe-to-stop --wait 80s "+entry+"/gateway")
		s.fault("stop " + entry)
		s.fault("start " + entry)
	}
	s.raiseFormat()
	for _, site := range sites {
		h.pay(1000)()
		h.readFrom(site, "D46 D82")
	}
	s.shrink(without(sites, "chi")...)
	s.cutPower("chi")
	s.resume(3, "D82")
	h.readBack("D82")
	s.finish("D46 D82")
}

// startAndCutPower starts a site, and cuts its power just after its first store has made a sorted file. It leaves the site down.
func (s *Story) startAndCutPower(site string) {
	files := func() []string {
		paths, _ := filepath.Glob(filepath.Join(s.dir, site, "store-0/data/*.sorted"))
		return paths
	}
	before, started := files(), make(chan struct{})
	go func() { s.fault("start " + site); close(started) }()
	for end := s.rec.now() + 5*sec; s.rec.now() < end && len(without(files(), before...)) == 0; {
		sleep(.001)
	}
	sleep(.1 * s.rnd.Float64())
	s.dropUnsynced(site)
	<-started
	s.fault("kill " + site)
	s.remount(site)
}

// raiseFormat runs finish-upgrade between two steps of the wallets, so that the judge knows the format of each of their commands.
func (s *Story) raiseFormat() {
	s.load.walletTurn.Lock()
	defer s.load.walletTurn.Unlock()
	s.talk(s.connect(0), "D46", "FIND anything => ERR", "OPEN limited 0 DAILY 5 => ERR")
	_, newest := parseCursor(s.answers(times(1, w("XINFO BOUNDS postings")...), patient)[0].field("newest"))
	s.must("D46", "finish-upgrade --yes")
	sleep(1) // for every gateway to hear of it
	s.mark(Mark{Kind: "raise", N: newest})
	s.oldFormat = false
}
