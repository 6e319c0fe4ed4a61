package gateway

import (
	"testing"
	"time"

	"holdout/internal/wire"
)

func TestTheIDWindowIsTheLeadersAndNeverAboveTheRetention(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("CONFIG GET id_window").expect("[]")
	retention := c.send("CONFIG GET id_retention").read()[len("[id_retention "):]
	for told, want := range map[time.Duration]string{time.Minute: "60]", 1000 * 24 * time.Hour: retention} {
		w.direct(func(p parcel) fate {
			if standing, ok := p.message.(*wire.Standing); ok && standing.Leading {
				standing.IDWindow = told
			}
			return pass
		})
		w.await("the leader's window", func() bool { return c.send("CONFIG GET id_window").read() == "[id_window "+want })
	}
}
