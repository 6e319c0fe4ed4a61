package gateway

import (
	"strings"
	"testing"
)

func TestTheUserTravelsWithEveryKindOfCommand(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		c, user := d.call(), "user  "
		if d.tls != nil {
			user = "user app "
		}
		c.say("OPEN a 9", "OPEN b 0", "TRANSFER plain a b 1", "MULTI", "TRANSFER queued a b 1", "EXEC").expect("1", "1", "8", "OK", "QUEUED", "[7]")
		c.say("EVAL return(redis.call('TRANSFER',KEYS[1],KEYS[2],KEYS[3],1)) 3 scripted a b").expect("6")
		for _, id := range []string{"plain", "queued", "scripted"} {
			if found := c.say("LOOKUP " + id).read(); !strings.Contains(found, user) {
				t.Errorf("LOOKUP %s gives %s", id, found)
			}
		}
	})
}
