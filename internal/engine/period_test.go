package engine

import (
	"fmt"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/known"
)

// An export takes a period for ended if there is a later posting, or else if TIME is a minute past it.
func TestNoPostingIsMadeInAPeriodThatAnIdleClusterHasLeftBehind(t *testing.T) {
	const exportMargin = time.Minute
	postAfterSettingBack := func(step time.Duration) error {
		w := newBank(t, format.Third)
		w.wait(time.Hour)
		ended := w.commit().Time - Time(exportMargin)
		w.x.SetSkew(Skew(-step))
		w.expect("TRANSFER late a b 1", "99")
		if early := ended.millis() - int64(w.commit().PostingTime); early > 0 {
			return fmt.Errorf("the posting lies %d ms before the period's end", early)
		}
		return nil
	}
	if err := postAfterSettingBack(exportMargin); err != nil {
		t.Error(err)
	}
	known.Bug(t, "closed-period-gets-postings", "before the period's end", postAfterSettingBack(2*exportMargin))
}
