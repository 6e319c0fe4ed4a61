package ledgercmd

import (
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"holdout/internal/lab/feedtest"
	"holdout/internal/operator/export"
)

// spell writes an instant in one of the ways that a TIME can give it.
func spell(random *rand.Rand, instant time.Time) string {
	const quarterHour = 15 * 60
	zone := time.FixedZone("", quarterHour*(random.IntN(105)-48))
	ways := []string{instant.In(zone).Format(time.RFC3339Nano), instant.UTC().Format("2006-01-02T15:04:05,000000000Z07:00")}
	if instant.Equal(instant.Truncate(time.Millisecond)) {
		ways = append(ways, fmt.Sprint(instant.UnixMilli()))
	}
	if instant.Equal(instant.Truncate(24 * time.Hour)) {
		ways = append(ways, instant.UTC().Format(time.DateOnly))
	}
	return ways[random.IntN(len(ways))]
}

// Each payment must be in the one period that includes its time, and in the balances at that period's end.
func TestPeriodsThatMeetHaveEachPostingOnceAndInThePeriodOfItsTime(t *testing.T) {
	midnight := time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, client := feedtest.Start(t)
		l.Open("payer", "USD", 1000)
		l.Open("payee", "USD", 0)
		var paidAt []time.Time
		for at := midnight.Add(-3 * time.Millisecond); at.Before(midnight.Add(3 * time.Millisecond)); at = at.Add(time.Millisecond) {
			for range random.IntN(4) {
				l.PostNextAt(at)
				l.Pay(fmt.Sprint(len(paidAt)), "payer", "payee", 1)
				paidAt = append(paidAt, at)
			}
		}
		l.PostNextAt(midnight.Add(time.Second))
		l.Open("later", "USD", 0)

		ends := []time.Time{midnight.Add(-4 * time.Millisecond), midnight, midnight.Add(4 * time.Millisecond)}
		for _, precision := range []time.Duration{1, time.Microsecond, 100 * time.Microsecond, time.Millisecond} {
			whole := midnight.Add(time.Duration(random.IntN(6)-3) * time.Millisecond)
			ends = append(ends, whole.Add(precision*time.Duration(2*random.IntN(2)-1)))
		}
		slices.SortFunc(ends, time.Time.Compare)
		ends = slices.CompactFunc(ends, time.Time.Equal)

		given := func(instant time.Time) time.Time {
			var flag moment
			if err := flag.Set(spell(random, instant)); err != nil {
				t.Fatal(err)
			}
			return flag.Time
		}
		exported := func(run func(export.Options) (export.Summary, error)) [][]string {
			file := filepath.Join(t.TempDir(), "out.csv")
			if _, err := run(export.Options{Client: client, File: file, Format: export.CSV, Progress: io.Discard}); err != nil {
				t.Fatal(err)
			}
			return rowsOf(t, file)
		}
		next := 0
		for i, until := range ends[1:] {
			var want, got []string
			for ; next < len(paidAt) && paidAt[next].Before(until); next++ {
				want = append(want, fmt.Sprint(next))
			}
			const idColumn = 4
			for _, row := range exported(func(o export.Options) (export.Summary, error) {
				return export.Postings(t.Context(), o, given(ends[i]), given(until))
			}) {
				got = append(got, row[idColumn])
			}
			if !slices.Equal(got, want) {
				t.Errorf("seed %d: the period from %v until %v has the payments %v, want %v", seed, ends[i], until, got, want)
			}
			balances := exported(func(o export.Options) (export.Summary, error) { return export.Balances(t.Context(), o, given(until)) })
			if want := []string{"payee", "USD", fmt.Sprint(next), "0"}; !slices.Equal(balances[0], want) {
				t.Errorf("seed %d: the balances at %v have %v, want %v", seed, until, balances[0], want)
			}
		}
	}
}

func rowsOf(t *testing.T, path string) [][]string {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	return rows[1:]
}

func TestATimeThatCannotBeTakenExactlyIsRefused(t *testing.T) {
	for _, text := range []string{"1799452800", "20270109", "0", "-1799452800000", "1799452800000.5", "2027-01-09T00:00:00", "2027-01-09T00:00:00.0000000001Z", "2027-01-09T00:00:00,0000000001+01:00"} {
		if err := new(moment).Set(text); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
