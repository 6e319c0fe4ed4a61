package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
)

// What each bug breaks while it is open, by the NAME of its journal/bug-NAME.md. docs/known-issues.md says which are.
var breaks = map[string]string{
	"B2 B3 B13 B14": `old-disk-second-leader old-last-site-overrules-the-others last-site-old-disk last-site-no-witness-old-disk
		top-of-two-old-disk last-witness-away-old-disk two-old-disks two-histories-share-a-term fork-is-forgotten old-disks-before-the-raise`,
	"B13 B14 D17": "spliced-history old-log-condemns-its-stores",
	"B3 B13 D43":  "false-fence fenced-voters-revive founder-copy recovery-without-a-fence",
	"B14": `old-segment-kills-last-site store-wipes-itself pebble-files last-copy-stranded mirror-left-behind recover-ignores-stores
		last-log-lost recovery-with-stores-ahead failed-append failed-disk-rebuilds two-damaged-copies no-common-position copy-forgoes-the-checkpoint`,
	"B2 B14 D18":    "wrong-file-put-back",
	"B14 D40":       "scrub-outvotes-the-right-copy disputed-partition-is-served",
	"B1 D5":         "long-lag-bound-loses-a-write",
	"B5":            "short-lag-bound-wedges long-election-timeout split-vote-across-a-slow-link two-waits-for-the-lag-bound",
	"B5 D31":        "stall-behind-a-huge-write",
	"B6":            "slow-disk-leaves-one-copy very-thin-link-costs-a-copy",
	"D11 D47":       "starved-witness-moves-the-lead",
	"B15":           "damaged-index-stops-last-site",
	"D2 D3 D24 D25": "one-racing-clock one-stepped-clock last-site-one-clock stopped-clock-expires-nothing step-back-expires-nothing",
	"D3 D24 D25":    "stale-answers-bear-out-a-slow-clock wrong-clocks-left-alone far-clock-ends-a-hold-early",
	"D24 D25":       "witnesses-not-asked hold-expires-early time-stays-ahead",
	"D24":           "flood-delays-holds hold-outlives-a-recovery holds-are-made-faster-than-they-expire",
	"D4":            "away-for-thousands-of-elections",
	"D12":           "reads-hang-behind-a-cut holes-keep-a-cut-voter",
	"D13":           "flood-costs-copies flood-and-a-dip-cost-copies",
	"B2 D15 D16":    "info-shifts-replies",
	"B14 D16":       "long-line-eats-command",
	"B2 D15 D23":    "expired-hold-comes-back",
	"D17":           "go-example-misreads-amounts",
	"D18 D30":       "late-attempt-pays-twice",
	"D21":           "empty-gateway-refuses",
	"D22":           "answered-past-deadline late-answer-behind-info",
	"D25":           "large-read-sees-expired-key",
	"D27":           "scan-misses-renewed-key dbsize-after-deletes",
	"D29 D33":       "argv-cut-short",
	"D30":           "closed-client-misjudged",
	"D31":           `scripts-with-many-arguments-stall neighbour-latency bulk-load-meets-its-deadline`,
	"D31 D49":       "getex-kills-leaders multi-of-constants-kills-gateway script-cache-eats-memory unread-replies-pin-memory",
	"D32":           "lua-silent-differences",
	"D36":           "stop-drops-replies",
	"D37":           "safe-to-stop-stops-writes",
	"D38":           "empty-backup leaderless-backup",
	"D39":           "restore-mixes-backups",
	"B14 D42":       "torn-recovery stale-past stores-taken-on-trust",
	"D42":           "recover-denies-loss recover-beside-a-leader recovery-miscounts-expiries",
	"D44":           "readdress-last-log slowed-move-never-resumes",
	"D46":           "old-gateway-refuses-after-handover",
	"D47":           "can-lose-too-high healthy-with-dead-store status-goes-back status-term-falls",
	"D14 D47":       "stale-store-hides-an-outage two-histories-no-remedy",
	"D49":           "full-stores full-log-disk",
	"D49 D53":       "stranger-flood",
	"D51":           "monitor-exhausts-descriptors",
	"D56 D57 D58":   "recovery-miscounts-expiries",
	"D60":           "local-read-shows-expired-key",
	"D61":           "local-statement-skips-postings",
	"D52": `witness-key-forks witness-key-stops-writes witness-key-exhausts-logs gateway-key-bricks gateway-key-forges-acks
		retired-key-returns admin-proof-outlives-cure stolen-key-keeps-restarts-out`,
}

// openBugs reads the known issues, and gives the bugs that break each promise. Those that are not in the list above are under "".
func openBugs() map[string][]string {
	var text []byte
	for _, page := range []string{"/docs/known-issues.md", "/docs/guarantees.md"} { // the second has the limits of the fault model
		more, err := os.ReadFile(root + page)
		if err != nil {
			fail("the known issues are not in", root+page+": set ROOT to the project's folder")
		}
		text = append(text, more...)
	}
	open := map[string][]string{}
	for _, m := range regexp.MustCompile(`journal/bug-([\w-]+)\.md`).FindAllStringSubmatch(string(text), -1) {
		broken, listed := cmd(), false
		for promises, names := range breaks {
			if slices.Contains(w(names), strings.ReplaceAll(m[1], "_", "-")) {
				broken, listed = append(broken, w(promises)...), true // a bug can stand in several rows
			}
		}
		if !listed {
			broken = cmd("")
		}
		for _, p := range broken {
			if !slices.Contains(open[p], m[1]) {
				open[p] = append(open[p], m[1])
			}
		}
	}
	return open
}

// The project's own tests of promises that no story reaches. `.ci/run` runs them; the check does not.
var ownTests = map[string]string{
	"D34": "`TestClients` in internal/lab/clients, and `TestSentinelClientsFindAnotherGateway` and `TestHAProxyFindsAnotherGateway` in internal/lab/acceptance",
	"D40": "`TestOnlyAClearMinorityIsDiscarded` and `TestADisputeStaysOpenUntilAllItsPartiesAgree` in internal/lognode/scrub, and `TestBackupRestoreAndScrub` in internal/lab/acceptance",
	"D52": "`TestACallerMustProveItsName`, `TestOnlyALogPassesOnALayout` and `TestARetiredKeyOpensNothing` in internal/net/transport, and `TestATrustedAuthorityOfAnotherClusterProvesNothing` in internal/auth/certs",
	"D64": "`TestNoReaderOfTheFeedSeesOrPassesAGap` in internal/lognode/postingquery, and `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered` in internal/lab/acceptance",
	"D71": "`TestTheLedgerBeginsAtTheRaiseAndOlderIDsStillReplay` and `TestOpenHoldsKeepTheirDeadlinesThroughAnUpgradeAndABackupOfTheRelease` in internal/lab/upgrades",
	"D72": "`TestTheFoldersAndTheBackupOfEachFormatAreRead` in internal/lab/golden, and `TestTheActiveFormatOutlivesEveryKindOfLoss` in internal/lab/upgrades",
}
