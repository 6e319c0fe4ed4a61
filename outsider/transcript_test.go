package main

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestTheKeysTranscriptIsRedisOwn(t *testing.T) {
	dir := t.TempDir()
	socket := filepath.Join(dir, "s")
	server := exec.Command("redis-server", "--port", "0", "--unixsocket", socket, "--save", "", "--dir", dir)
	if err := server.Start(); err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	defer server.Wait()
	defer server.Process.Kill()
	v := newVerdict("redis", t.Output())
	for _, e := range exchanges(keysTranscript) {
		var c net.Conn
		if !eventually(10*time.Second, func() bool { c, _ = net.Dial("unix", socket); return c != nil }) {
			t.Fatal("redis-server does not listen")
		}
		e.play(v, keyCommands, &conn{Conn: c, in: bufio.NewReader(c)})
		c.Close()
	}
	if len(v.failed) > 0 {
		t.Fail()
	}
}
