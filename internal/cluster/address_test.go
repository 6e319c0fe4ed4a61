package cluster

import (
	"strings"
	"testing"
)

func TestAnAddressThatOthersDialNamesOneMachine(t *testing.T) {
	const everyInterface, nobody, anybody = "only clients", "nobody", "anybody"
	for usableBy, addresses := range map[string][]string{
		anybody:        {"10.0.1.2:7100", "[fe80::1%eth0]:7100", "localhost:7100", "ash-log.example.com.:7100", "ash_log_1:7100", "3com.example:7100"},
		everyInterface: {"0.0.0.0:7100", "[::]:7100", "[::ffff:0.0.0.0]:7100", ":7100"},
		nobody: {
			" 10.0.1.2:7100", "10.0.1.2 :7100", "10.0.1.2:7100 ", "10.0.3.300:7100", "10.0.3:7100", "010.0.1.2:7100", "10.0.1.2/24:7100", "10,0,1,2:7100", "0:7100",
			"ash..example:7100", "me@ash:7100", "*:7100", "ash\u00a0:7100", "224.0.0.1:7100", "255.255.255.255:7100", "10.0.1.2:+7100", "10.0.1.2:07100",
		},
	} {
		for _, address := range addresses {
			for _, kind := range []string{"peer", "admin", "proxy", "client"} {
				c := Loopback([]string{"ash"}, []string{"nyc"}, 1, 7000)
				site := &c.Sites[0]
				*map[string]*string{"peer": &site.Stores[0].Peer, "admin": &site.Log.Admin, "proxy": &site.Proxy, "client": &c.Entries[0].Gateways[0].Client}[kind] = address
				text, _ := c.Marshal()
				_, err := Parse(text)
				if usable := usableBy == anybody || usableBy == everyInterface && kind == "client"; usable != (err == nil) || err != nil && !strings.Contains(err.Error(), kind) {
					t.Errorf("%q as a %s address gave %v", address, kind, err)
				}
			}
		}
	}
}

func TestAStoredLayoutKeepsItsAddresses(t *testing.T) {
	c := Loopback([]string{"ash"}, []string{"nyc"}, 1, 7000)
	old := c.Clone()
	old.Version, old.Sites[0].Log.Peer = 1, "0.0.0.0:7100"
	text, _ := old.Marshal()
	_, asFile := Parse(text)
	if _, asLayout := c.WithLayout(old.EncodeLayout()); asFile != nil || asLayout != nil || old.CheckHosts(old) != nil {
		t.Errorf("a layout that was released is refused: %v, %v, %v", asFile, asLayout, old.CheckHosts(old))
	}
}
