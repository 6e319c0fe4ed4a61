package transport

import (
	"fmt"
	"testing"

	"holdout/internal/cluster"
)

func TestPaddingCrossesBetweenFramesAndIsNotDelivered(t *testing.T) {
	c, _ := newCluster(t)
	sender, receiver := startSteady(t, c, chi), startSteady(t, c, ash)
	if _, ok := sender.Window(ash, Bulk); ok {
		t.Error("a lane without a connection has a window")
	}
	sender.KeepOpen(cluster.RoleLog, Bulk)
	await(t, "the lane has a window", func() bool { w, ok := sender.Window(ash, Bulk); return ok && w.Size > 0 })

	var frames, bytes int
	await(t, "megabytes of padding", func() bool {
		frame := fmt.Append(nil, frames)
		sender.Pad(ash, Bulk, 100_001+frames)
		sender.Send(ash, Bulk, frame)
		frames, bytes = frames+1, bytes+len(frame)
		return receiver.Usage(chi, Bulk).Received > 4<<20
	})
	await(t, "all frames", func() bool { return len(receiver.received()) >= frames })
	for i, frame := range receiver.received() {
		if string(frame) != fmt.Sprint(i) {
			t.Fatalf("frame %d is %q", i, frame)
		}
	}
	if got := receiver.Usage(chi, Bulk).Delivered; got != uint64(bytes) {
		t.Errorf("%d bytes count as delivered, and the frames have %d", got, bytes)
	}
}
