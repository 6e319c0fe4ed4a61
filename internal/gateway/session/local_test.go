package session

import (
	"bytes"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/gateway/manual"
)

func TestEveryCommandIsInTheManual(t *testing.T) {
	for _, spec := range AllSpecs() {
		if _, ok := manual.Page(spec.Name); !ok {
			t.Errorf("%s is not", spec.Name)
		}
	}
}

// The tables of commands are searched in order, so a new command may slow a transfer.
func BenchmarkRecognizeTransfer(b *testing.B) {
	args := bytes.Fields([]byte("TRANSFER 0123456789abcdef account-1234567 account-7654321 250"))
	for b.Loop() {
		if _, local := findLocal(args[0]); !local {
			command, _ := engine.Parse(args)
			command.Cost()
		}
	}
}

func TestAReaderIsRefusedSCRIPTFLUSHBeforeItIsQueued(t *testing.T) {
	script, _ := findLocal([]byte("script"))
	args := [][]byte{[]byte("SCRIPT"), []byte("FLUSH")}
	if reader, writer := script.check(args, true), script.check(args, false); reader == nil || reader.Error() != errReadOnly || writer != nil {
		t.Errorf("a reader gets %v, and a writer %v", reader, writer)
	}
}
