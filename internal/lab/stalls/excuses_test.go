package stalls

import (
	"testing"
	"time"
)

func stall(of string, fromMilli, toMilli int64) Stall {
	return Stall{of, time.UnixMilli(fromMilli), time.UnixMilli(toMilli)}
}

// sea led at first, ash leads from 1 s on, and chi from 30 s on.
var terms = Terms{{"sea", time.UnixMilli(0)}, {"ash", time.UnixMilli(1000)}, {"chi", time.UnixMilli(30_000)}}

func TestWhichStallsExplainADrop(t *testing.T) {
	for name, row := range map[string]struct {
		record     Record
		votersLeft int
		explained  bool
	}{
		"none":                           {nil, 2, false},
		"the site's log":                 {Record{stall("dal/log", 19_000, 19_400)}, 2, true},
		"too short":                      {Record{stall("dal/log", 19_000, 19_399)}, 2, false},
		"too short beside a majority":    {Record{stall("dal/log", 18_000, 19_099)}, 3, false},
		"long enough beside a majority":  {Record{stall("dal/log", 18_000, 19_100)}, 3, true},
		"the leader's log":               {Record{stall("ash/log", 17_000, 19_000)}, 4, true},
		"the leader's store":             {Record{stall("ash/store-0", 10_000, 19_000)}, 2, false},
		"an earlier leader":              {Record{stall("sea/log", 17_000, 19_000)}, 2, false},
		"a later leader":                 {Record{stall("chi/log", 17_000, 19_000)}, 2, false},
		"a gateway":                      {Record{stall("nyc/gateway", 17_000, 19_000)}, 2, false},
		"the site's store, briefly":      {Record{stall("dal/store-0", 17_000, 19_000)}, 2, false},
		"the site's store, for long":     {Record{stall("dal/store-0", 10_000, 19_000)}, 2, true},
		"a core":                         {Record{stall("core 7", 17_000, 19_000)}, 4, true},
		"the links":                      {Record{stall(Links, 17_000, 19_000)}, 4, true},
		"long before":                    {Record{stall("dal/log", 10_000, 13_900)}, 2, false},
		"mostly afterwards":              {Record{stall("dal/log", 19_900, 25_000)}, 2, false},
		"slow syncs in a row":            {Record{stall("the disk", 18_000, 18_300), stall("the disk", 18_340, 18_640)}, 2, true},
		"slow syncs around a prompt one": {Record{stall("the disk", 18_000, 18_300), stall("the disk", 18_380, 18_680)}, 2, false},
		"several cores in turn":          {Record{stall("core 0", 18_000, 18_300), stall("core 1", 18_300, 18_600)}, 2, false},
	} {
		drop := Drop{Site: "dal", At: time.UnixMilli(20_000), VotersLeft: row.votersLeft}
		if cause, explained := row.record.CauseOf(drop, terms); explained != row.explained {
			t.Errorf("%s: explained is %v, by %v", name, explained, cause)
		}
	}
}

func TestHowMuchOfAWaitStallsExplain(t *testing.T) {
	for name, row := range map[string]struct {
		record          Record
		from, to, delay int64
	}{
		"none":                           {nil, 10_000, 15_000, 0},
		"a late probe":                   {Record{stall("core 0", 11_000, 11_100)}, 10_000, 15_000, 100},
		"the leader's log and store":     {Record{stall("ash/log", 11_000, 11_500), stall("ash/store-1", 12_000, 12_200)}, 10_000, 15_000, 700},
		"overlapping":                    {Record{stall("ash/log", 11_000, 11_500), stall("core 1", 11_100, 11_200), stall("the disk", 11_300, 11_600)}, 10_000, 15_000, 600},
		"partly outside the wait":        {Record{stall(Links, 8000, 10_100), stall(Links, 14_800, 17_000)}, 10_000, 15_000, 300},
		"followers":                      {Record{stall("sea/log", 11_000, 13_000), stall("chi/store-0", 11_000, 13_000)}, 10_000, 15_000, 0},
		"its gateway":                    {Record{stall("nyc/gateway", 11_000, 13_000)}, 10_000, 15_000, 2000},
		"another gateway, and a witness": {Record{stall("den/gateway", 11_000, 13_000), stall("nyc/witness", 11_000, 13_000)}, 10_000, 15_000, 0},
		"a victim of the test":           {Record{stall("ash/store-0", 11_000, 13_000)}.Except("ash/store-0"), 10_000, 15_000, 0},
		"an election alone":              {nil, 26_000, 32_000, 0},
		"an election after a late probe": {Record{stall("ash/log", 29_000, 29_100)}, 26_000, 32_000, 300},
		"an election after a long stall": {Record{stall("ash/log", 27_000, 30_000)}, 26_000, 32_000, 4200},
		"an election before the stall":   {Record{stall("chi/log", 31_000, 31_500)}, 26_000, 32_000, 500},
	} {
		if got := row.record.Delay("nyc", time.UnixMilli(row.from), time.UnixMilli(row.to), terms); got.Milliseconds() != row.delay {
			t.Errorf("%s: stalls explain %v, want %d ms", name, got, row.delay)
		}
	}
}
