package engine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/logclock"
)

func TestTheSkewConvertsOnlyTimesOfDay(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w := newWorld(t)
		w.expect("SET before v EX 100", "OK")
		w.x.SetSkew(Skew(skew))
		w.commit()
		now := testEpoch.OfDay(Skew(skew)).Millis() / 1000
		w.expect("TTL before", "100")
		w.expect("EXPIRETIME before", fmt.Sprint(now+100))
		w.expect(fmt.Sprint("SET k v EXAT ", now+600), "OK")
		w.expect("TTL k", "600")
		w.expect(fmt.Sprint("PEXPIREAT k ", now*1000+5), "1")
		w.expect("PEXPIRETIME k", fmt.Sprint(now*1000+5))
		w.expect("PEXPIREAT k 9223372036854775807", "1")
		w.expect("EXISTS k", "1")
		w.expect("SET k v PXAT 1", "OK")
		w.expect("EXISTS k", "0")
		w.expect(fmt.Sprint("EXPIREAT before ", now-1), "1")
		w.expect("EXISTS before", "0")
		if got := string(w.do(mustParse(t, "TIME")).Items[0].Text); got != fmt.Sprint(now) {
			t.Errorf("TIME is %s, want %d", got, now)
		}
	}
}

func TestNoSkewAddsNoByte(t *testing.T) {
	if got, want := logclock.AppendTimes(nil, Times{Time: 5, Uptime: 7}), codec.AppendInt(codec.AppendInt(nil, Time(5)), Uptime(7)); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
