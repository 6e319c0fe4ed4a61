package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// countShown gives the count in an answer to one of the local clients, and reports whether the answer fits its command.
func countShown(o *Op) (count int64, fits bool) {
	switch r := o.reply(); o.name() {
	case "INCR":
		return r.N, r.T == ':'
	case "TRANSFER":
		return -r.N, r.T == ':'
	case "GET", "EVAL_RO":
		return atoi(r.S), r.T == '$'
	case "ACCOUNT":
		return atoi(r.field("available")), r.field("available") != ""
	case "MULTI":
		if len(r.A) == 1 {
			return atoi(r.A[0].S), r.A[0].T == '$'
		}
	case "BALANCE":
		if len(r.A) == 2 && len(r.A[0].A) == 2 && len(r.A[1].A) == 2 {
			return r.A[1].A[0].N, true
		}
	case "STATEMENT":
		if len(r.A) == 1 && len(r.A[0].A) == 2 {
			return atoi(r.A[0].A[1].field("to_available")), true
		}
		return 0, r.T == '*' && len(r.A) == 0
	default:
		return 0, r.T == '+' && r.S == "OK"
	}
	return 0, false
}

// A sighting is a count that some client was shown.
type sighting struct {
	*Op
	count int64
	local bool // the documents allow it to be a local read
}

// highestBefore returns a function that gives the highest of some sightings which had arrived before a time.
func highestBefore(all []sighting, keep func(sighting) bool) func(t int64) sighting {
	rising := []sighting{{Op: &Op{}}}
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b sighting) int { return cmp.Compare(a.Ret, b.Ret) }) {
		if keep(s) && s.count > rising[len(rising)-1].count {
			rising = append(rising, s)
		}
	}
	return func(t int64) sighting {
		return rising[sort.Search(len(rising)-1, func(i int) bool { return rising[i+1].Ret >= t })]
	}
}

// sightings follows the mode of each connection, and lists what was shown of each count, in the order sent.
func (j *Judge) sightings() map[string][]sighting {
	byCount := map[string][]sighting{}
	readOnly, watching := map[int]bool{}, map[int]bool{}
	for _, o := range j.Ops {
		if o.Kind != "local" || o.outcome() == unknown || o.reply().code() == "UNAVAILABLE" {
			continue
		}
		count, fits := countShown(o)
		if j.checked("reply"); !fits {
			j.found("reply", o.Call, "the reply does not fit in %v", o)
			continue
		}
		switch name := o.name(); name {
		case "READONLY", "READWRITE":
			readOnly[o.Conn] = name == "READONLY"
		case "WATCH", "UNWATCH":
			watching[o.Conn] = name == "WATCH"
		default:
			local := readOnly[o.Conn] && !watching[o.Conn] && slices.Contains(w("GET BALANCE ACCOUNT STATEMENT"), name)
			byCount[o.Obj] = append(byCount[o.Obj], sighting{o, count, local})
		}
	}
	return byCount
}

// localReads holds the local clients' replies to D59 to D62.
func (j *Judge) localReads() {
	counts := j.sightings()
	if len(counts) == 0 {
		return
	}
	var reads, behind int
	for _, all := range counts {
		j.positions(all)
		acknowledged := highestBefore(all, func(s sighting) bool { return s.name() == "INCR" || s.name() == "TRANSFER" })
		confirmed := highestBefore(all, func(s sighting) bool { return !s.local })
		own := map[int]sighting{}
		for _, s := range all {
			switch {
			case s.local:
				if reads++; s.count < acknowledged(s.Call).count {
					behind++
				}
				j.atLeast("local-stale", s, acknowledged(s.Call-sec))
				j.atLeast("local-backward", s, own[s.Conn])
			case s.name() != "TRANSFER": // which may repeat an id, and then gets its first outcome
				j.atLeast("local-unasked", s, confirmed(s.Call))
			}
			if s.count > own[s.Conn].count {
				own[s.Conn] = s
			}
		}
	}
	j.v.Notes = append(j.v.Notes, fmt.Sprintf("%d of %d reads after READONLY missed an acknowledged write, and so were local", behind, reads))
	if behind == 0 {
		j.v.Incomplete = append(j.v.Incomplete, "nothing shows that any read was local")
	}
}

func (j *Judge) atLeast(kind string, s, earlier sighting) {
	if j.checked(kind); s.count < earlier.count && earlier.count > 0 {
		j.found(kind, s.Call, "%v shows %d, after %v had shown %d", s.Op, s.count, earlier.Op, earlier.count)
	}
}

// positions requires that each sighting of a count is of one position of the log, and that the log keeps that position.
func (j *Judge) positions(all []sighting) {
	var sent []int64 // when each write was first sent
	ids := map[string]bool{}
	for _, o := range j.Ops {
		if o.Kind == "local" && o.Obj == all[0].Obj && (o.name() == "INCR" || o.name() == "TRANSFER" && !ids[o.Cmds[0][1]]) {
			sent, ids[o.Cmds[0][1]] = append(sent, o.Call), true
		}
	}
	shown := highestBefore(all, func(s sighting) bool { return s.local })
	for _, s := range all {
		writes, _ := slices.BinarySearch(sent, s.Ret+1)
		switch j.checked("local-position"); {
		case s.count < 0 || s.count > int64(writes):
			j.found("local-position", s.Call, "%v, though %d writes had been sent", s.Op, writes)
		case s.name() == "BALANCE" && s.reply().A[0].A[0].N != -s.count:
			j.found("local-position", s.Call, "the accounts do not add up in %v", s.Op)
		case s.name() == "INCR":
			j.atLeast("local-position", sighting{Op: s.Op, count: s.count - 1}, shown(s.Call))
		case s.Phase == "audit":
			j.atLeast("local-position", s, shown(s.Call))
		}
	}
}
