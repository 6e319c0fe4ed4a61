package acceptance

import (
	"os/exec"
	"strings"
	"testing"

	"holdout/internal/lab/demotest"
)

func TestAServerRefusesToStartWithTooFewDescriptors(t *testing.T) {
	t.Parallel()
	c := newPlainCluster(t, "ash")
	args := append([]string{"-c", `ulimit -n 100 && exec "$@"`, "sh", demotest.Binary(t)}, c.args("serve", "ash/store-0")...)
	store := demotest.Spawn(t, exec.Command("sh", args...))
	if err := store.Wait(); err == nil || !strings.Contains(store.Output(), "the limit on open files is 100") {
		t.Errorf("it ended with %v: %s", err, store.Output())
	}
}
