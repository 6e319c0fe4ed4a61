package process

import (
	"strings"
	"testing"
)

func TestAProcessListensElsewhereThanItIsDialled(t *testing.T) {
	const advertised = "log.invalid:7000"
	listener, err := Config{ListenOn: map[string]string{advertised: "127.0.0.1:0"}}.Listen(advertised)
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()

	// What counts for the rule on loopback is where it listens.
	_, err = Config{ListenOn: map[string]string{"127.0.0.1:7000": "0.0.0.0:0"}}.Listen("127.0.0.1:7000")
	if err == nil || !strings.Contains(err.Error(), "beyond loopback") {
		t.Errorf("without keys, listening on every interface gave %v", err)
	}
}
