package main

import (
	"fmt"
	"slices"
	"strings"
)

// The promises of promises.md: number, a few words, and what of it is not checked here.
var promises = [][3]string{
	{"B1", "acknowledged writes survive failures 15 s apart"},
	{"B2", "linearizable"},
	{"B3", "one leader"},
	{"B4", "refusal when a majority vanishes"},
	{"B5", "writes resume in 10 s"},
	{"B6", "writable down to one site"},
	{"B7", "never two groups in charge", "only its effects are seen"},
	{"B8", "witnesses break ties"},
	{"B9", "a laggard loses nothing"},
	{"B10", "a flapping link", "not at 150,000 writes a second"},
	{"B11", "500 ms of drift"},
	{"B12", "faults never cost a right answer"},
	{"B13", "an old or empty disk catches up first"},
	{"B14", "confirmed data is never lost", "only `power-cut-ext4` drops unsynced data, as a real power cut would"},
	{"B15", "no waiting for what can be rebuilt"},
	{"B16", "real processes, one command"},
	{"D1", "leases never overlap", "sampled every 40 ms"},
	{"D2", "wrong clocks never cost an answer"},
	{"D3", "one wrong clock changes nothing"},
	{"D4", "sites rejoin by themselves"},
	{"D5", "no voter is over 5 s behind", "only its effects are seen"},
	{"D6", "one old disk at a time"},
	{"D7", "empty disks"},
	{"D8", "the last log, old or empty, refuses"},
	{"D9", "writes resume after the repair"},
	{"D10", "dropped sites never take over"},
	{"D11", "a flap costs one change"},
	{"D12", "one bad link or store is routed around"},
	{"D13", "a flood costs no voter"},
	{"D14", "refusals give reason and remedy", "not whether the remedy works"},
	{"D15", "linearizable across keys and gateways"},
	{"D16", "pipelines keep order; replies match"},
	{"D17", "money is conserved"},
	{"D18", "an id is decided once"},
	{"D19", "refused means no effect"},
	{"D20", "UNKNOWN never lands after a later command"},
	{"D21", "a failover is a pause, and applies once"},
	{"D22", "every command is answered in 10 s"},
	{"D23", "a hold is settled once"},
	{"D24", "holds expire on time"},
	{"D25", "keys expire on time"},
	{"D26", "MULTI and WATCH"},
	{"D27", "SCAN and DBSIZE"},
	{"D28", "Redis's replies", "a sample of 26"},
	{"D29", "size limits", "a sample"},
	{"D30", "closing and half-closing", "not with TLS"},
	{"D31", "nobody waits for a flood", "only the bound of 10 s, and memory"},
	{"D32", "scripts are atomic"},
	{"D33", "scripts are confined", "a sample"},
	{"D34", "client libraries and locks", "needs those libraries"},
	{"D35", "Sentinel names a live gateway", "one case"},
	{"D36", "SIGTERM of a gateway"},
	{"D37", "planned work gives no error", "restarts at five sites only"},
	{"D38", "a backup is whole, at one position"},
	{"D39", "a restore keeps ids and holds"},
	{"D40", "the scrub repairs only by majority", "needs a wrong copy with right checksums, which cannot be made from outside"},
	{"D41", "vouching loses nothing"},
	{"D42", "forced recovery keeps what it says"},
	{"D43", "old voters are fenced"},
	{"D44", "the layout changes while it serves"},
	{"D45", "the hot spare", "not two copies in a site"},
	{"D46", "upgrades", "from 1.3.0"},
	{"D47", "status is true"},
	{"D48", "healthz and readyz", "not the metrics or alerts"},
	{"D49", "no crashes", "under these stories' requests only"},
	{"D50", "loopback only without keys"},
	{"D51", "TLS, logins and roles", "client and admin doors"},
	{"D52", "what a stolen key is worth", "needs the peers' wire format, which the documents do not give"},
	{"D53", "certificates are replaced without a break", "not beside a flood of connections"},
	{"D54", "the ledger's rules and receipts", "not overflows, roles, MULTI or scripts"},
	{"D55", "the feed has every payment once, in order", "not TRIMMED"},
	{"D56", "replaying the feed gives every balance"},
	{"D57", "a statement is the account's part of the feed"},
	{"D58", "a cursor that was given up gets FORKED"},
	{"D59", "a local read sees one position, which is never taken back"},
	{"D60", "a local read is at most a second old", "not the deadlines of keys"},
	{"D61", "a connection's local reads never go back", "not after LOOKUP, SCAN or the feed, nor with BEFORE"},
	{"D62", "nothing else is local", "not LOOKUP, SCAN or the feed"},
	{"D63", "a trimmed feed gives TRIMMED", "one cursor"},
	{"D64", "a gap in the feed is never silent", "needs a story whose stores stop some expiries apart"},
	{"D65", "a period that has ended gains no posting", "not with wrong clocks, in an idle cluster, or after trimming"},
	{"D66", "an export has exactly its period's postings", "only CSV, and not interrupted"},
	{"D67", "exported balances are those of one instant", "only CSV, and not interrupted"},
	{"D68", "a reconciliation reports every difference", "two small, plain files, with no fault meanwhile"},
	{"D69", "an audit is right", "only that it passes on a sound ledger"},
	{"D70", "catching up by difference gives the same data", "not how much is sent"},
	{"D71", "the ledger begins at the upgrade", "needs an upgrade story with wallets"},
	{"D72", "every release's data opens, and the format stays", "needs the data of each release"},
	{"D73", "the role payments makes no money"},
	{"D74", "ACCOUNTS lists every account", "needs a story that sends ACCOUNTS"},
	{"D75", "card holds, and one bound on their refunds"},
	{"D76", "no payment passes a limit", "not with wrong clocks, nor at the end of a month"},
	{"D77", "FIND, ranges of statements, parts and totals"},
	{"D78", "RESEND passes balances, limits and states", "POST only, and one transcript after a restore"},
	{"D79", "postings outlive their ids", "not in a repository"},
	{"D80", "a store's files survive a power cut"},
	{"D81", "a bad block never gives a wrong answer", "not a file that is missing or another store's"},
	{"D82", "a conversion survives a crash and a full disk"},
	{"D83", "a seal is the hash of the feed", "not from a repository"},
	{"D84", "a user has only its rights", "not on the dashboard"},
	{"D85", "the trail has each action once", "drains and NOPERM"},
	{"D86", "a ledger moves whole", "only CSV, and no malformed file"},
	{"D87", "a slow part costs only time", "the lead moves in 10 s, and not the 2 s that is stated"},
	{"G1", "regions die in any order, down to one"},
	{"G2", "the last region survives any one machine", "the bound of 10 s, not the aim of 2 s"},
	{"G3", "either twin resumes after a power cut"},
	{"G4", "twins on old disks are refused"},
	{"G5", "a region that returns outlives the twins"},
	{"G6", "\"can lose\" never counts too many regions"},
	{"R1", "a restore gives exactly one moment"},
	{"R2", "restorable moments can be restored", "no gap is made"},
	{"R3", "archiving goes on down to the last site", "to a directory, with no outage of it"},
	{"R4", "prune keeps what is needed", "not interrupted, nor beside a backup"},
	{"R5", "a damaged object fails the restore", "one altered object"},
	{"R6", "backups are made and listed without the key", "no credentials are used"},
}

// table prints a row for each promise, and gives the exit status.
func table(vs []*Verdict) int {
	order := func(v *Verdict) int {
		return slices.IndexFunc(stories, func(s story) bool { return s.name == v.Story })
	}
	slices.SortFunc(vs, func(a, b *Verdict) int { return order(a) - order(b) })
	var held, broken, unchecked int
	open := openBugs()
	fmt.Print("\n| | promise | verdict | evidence |\n|---|---|---|---|\n")
	for _, p := range promises {
		var in []string
		var first *Finding
		checks, played := 0, 0
		for _, v := range vs {
			if n := v.Checked[p[0]]; n > 0 {
				checks, played = checks+n, played+1
			}
			if i := slices.IndexFunc(v.Findings, func(f *Finding) bool { return slices.Contains(f.Promises, p[0]) }); i >= 0 {
				if in = append(in, v.Story); first == nil {
					first = v.Findings[i]
				}
			}
		}
		verdict, evidence := "held", fmt.Sprintf("%d checks, in %d of the stories", checks, played)
		switch {
		case first != nil:
			broken++
			verdict, evidence = "**BROKEN**", fmt.Sprintf("in %s. In the first: %s", strings.Join(in, ", "), strings.ReplaceAll(first.Text, "|", "/"))
			if open[p[0]] != nil {
				evidence += ". Known issues: " + strings.Join(open[p[0]], ", ")
			}
		case open[p[0]] != nil:
			broken++
			verdict, evidence = "**BROKEN**", "in none of the stories, but by the known issues "+strings.Join(open[p[0]], ", ")
		case checks == 0:
			unchecked++
			if verdict, evidence = "not checked here", "no story that was run came upon it"; strings.HasPrefix(p[2], "needs") {
				evidence = "it " + p[2]
			}
		default:
			if held++; p[2] != "" {
				evidence += "; " + p[2]
			}
		}
		if tests := ownTests[p[0]]; tests != "" {
			evidence += ". The project's own tests of it: " + tests
		}
		fmt.Printf("| %s | %s | %s | %s |\n", p[0], p[1], verdict, evidence)
	}
	fmt.Printf("\n%d held, %d BROKEN, %d not checked here.\n", held, broken, unchecked)
	status := 0
	for _, v := range vs {
		if len(v.Incomplete) > 0 {
			fmt.Printf("The story %s is incomplete: %s\n", v.Story, v.Incomplete[0])
			status = 2
		}
	}
	for _, name := range open[""] {
		fmt.Printf("The known issue %s breaks some promise too, which known.go does not name.\n", name)
	}
	if broken+len(open[""]) > 0 {
		return 1
	}
	return status
}
