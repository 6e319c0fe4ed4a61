package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"holdout/bench/internal/procfs"
	"holdout/internal/lab/load"
	"holdout/internal/lab/neighbour"
	"holdout/internal/lab/respclient"
)

const (
	loadFor = 4 * time.Second
	// A row without a load is watched for longer, since what it made comes due meanwhile.
	watchFor = 8 * time.Second
	// The cluster rests before its idle CPU is measured.
	restFor, idleFor = 2 * time.Second, 2 * time.Second
)

// result is of one row at one size.
type result struct {
	InHistory, Slowest time.Duration // the other client's slowest payment, while the history is made and afterwards
	LatestHold         time.Duration // how far past its deadline another client's hold was still held
	PeakMiB            map[string]int
	IdleCores          float64
	Replies            neighbour.Tally
	Trouble            string
}

// measure runs a row on the cluster that bench/onesite has started.
func measure(r row, size int) (out result, err error) {
	ctx, gateway := context.Background(), load.Gateway{Address: os.Getenv("GATEWAY")}
	heavy, innocent := gateway.From(1), gateway.From(2)
	b := blanks{rounds: r.rounds * size}
	if _, err := b.past(r.setup, 1).Prepare(ctx, heavy); err != nil {
		return out, err
	}
	if b.cursor, err = cursorOfFirst(heavy); err != nil {
		return out, err
	}
	b.due = time.Now().Add(r.due * time.Duration(size+2) / 12)
	out.InHistory, err = besidePayer(innocent, func() error {
		_, err := b.past(r.history, b.rounds).Prepare(ctx, heavy)
		return err
	})
	if err != nil {
		return out, err
	}
	if r.due > 0 && time.Now().After(b.due) {
		out.Trouble = "the history came due before it was whole"
	}
	attack, length := b.load(r.loads), loadFor
	if len(r.loads) == 0 {
		length = max(time.Until(b.due), 0) + watchFor
	}
	out.Slowest, err = besidePayer(innocent, func() error {
		ctx, stop := context.WithTimeout(ctx, length)
		defer stop()
		var watcher sync.WaitGroup
		watcher.Go(func() { out.LatestHold = neighbour.WatchHolds(ctx, innocent) })
		out.Replies = attack.Run(ctx, heavy)
		watcher.Wait()
		return nil
	})
	time.Sleep(restFor)
	before, _, errBefore := usage()
	time.Sleep(idleFor)
	after, peaks, errAfter := usage()
	out.IdleCores, out.PeakMiB = (after-before)/idleFor.Seconds(), peaks
	return out, errors.Join(err, errBefore, errAfter)
}

func besidePayer(g load.Gateway, work func() error) (slowest time.Duration, err error) {
	ctx, stop := context.WithCancel(context.Background())
	var payer sync.WaitGroup
	payer.Go(func() { slowest, err = neighbour.Pay(ctx, g) })
	errWork := work()
	stop()
	payer.Wait()
	return slowest, errors.Join(errWork, err)
}

// cursorOfFirst is empty if there is no such id.
func cursorOfFirst(g load.Gateway) (string, error) {
	socket, err := g.Dial(context.Background())
	if err != nil {
		return "", err
	}
	defer socket.Close()
	socket.Write(respclient.AppendCommand(nil, "LOOKUP", "first")) // if it fails, so does the read
	pairs, err := respclient.Read(bufio.NewReader(socket))
	if at := slices.IndexFunc(pairs.Items, func(item respclient.Reply) bool { return item.Bulk == "cursor" }); at >= 0 {
		return pairs.Items[at+1].Bulk, err
	}
	return "", err
}

// usage gives the CPU time of all servers, and the most memory that each has had resident.
func usage() (cpuSeconds float64, peakMiB map[string]int, err error) {
	peakMiB = map[string]int{}
	for server := range strings.FieldsSeq(os.Getenv("SERVERS")) {
		name, number, _ := strings.Cut(server, "=")
		pid, _ := strconv.Atoi(number)
		u, err := procfs.UsageOf(pid)
		if err != nil {
			return 0, nil, fmt.Errorf("the %s has ended: %w", name, err)
		}
		cpuSeconds, peakMiB[name] = cpuSeconds+u.CPUSeconds, int(u.PeakBytes)>>20
	}
	return cpuSeconds, peakMiB, nil
}
